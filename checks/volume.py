"""A small ext4 file system on a loop device, which can fill up, stall and lose power. It needs root."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from checks.client import CheckAbortedError

SIZE_BYTES = 1 << 30
BLOCK_BYTES = 4096

# From linux/fs.h and linux/ext4.h. A shutdown with this flag writes neither data nor the journal.
_FIFREEZE = 0xC0045877
_FITHAW = 0xC0045878
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Volume:
    def __init__(self, mount_point: Path) -> None:
        self._mount_point = mount_point
        self._image_file = mount_point.with_suffix(".img")
        self._ballast_file = mount_point / "ballast"
        mount_point.mkdir(parents=True)
        with self._image_file.open("wb") as image:
            image.truncate(SIZE_BYTES)
        _run("mkfs.ext4", "-q", "-m0", f"-b{BLOCK_BYTES}", "-Elazy_journal_init=1", str(self._image_file))
        self._mount()

    def move_in(self, directory: Path, name: str) -> None:
        """Moves `directory` to `name` on this volume, durably, and leaves a symbolic link."""
        shutil.move(directory, self._mount_point / name)
        directory.symlink_to(self._mount_point / name)
        self.sync()

    def sync(self) -> None:
        _run("sync", "--file-system", str(self._mount_point))

    def fill(self) -> None:
        """Allocates every free block."""
        with self._ballast_file.open("ab") as ballast:
            size = SIZE_BYTES
            while size >= BLOCK_BYTES:
                try:
                    os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, size)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2

    def free(self) -> None:
        # The file is never synced, so a power cut may have dropped it.
        self._ballast_file.unlink(missing_ok=True)

    def freeze(self) -> None:
        """Blocks every write until `thaw`."""
        self._control(_FIFREEZE)

    def thaw(self) -> None:
        self._control(_FITHAW)

    def cut_power(self) -> None:
        """Drops the unsynced writes, and fails all further I/O until `remount`."""
        self._control(_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH)

    def remount(self) -> None:
        _run("umount", str(self._mount_point))
        # A mount namespace that another program has created meanwhile keeps the file system alive, shut down.
        # Mounting the same image would return that instance, so a copy takes its place.
        if _run("losetup", "--associated", str(self._image_file)):
            copy_file = self._image_file.with_suffix(".copy")
            _run("cp", "--sparse=always", str(self._image_file), str(copy_file))
            copy_file.replace(self._image_file)
        self._mount()

    def close(self) -> None:
        _run("umount", str(self._mount_point))

    def _mount(self) -> None:
        # With the default of 5 s, a periodic commit of the journal would store some unsynced writes.
        _run("mount", "-o", "loop,commit=600", str(self._image_file), str(self._mount_point))

    def _control(self, request: int, argument: int = 0) -> None:
        # On a directory that is not mounted, the request would reach the machine's own file system.
        if not self._mount_point.is_mount():
            raise CheckAbortedError(f"{self._mount_point} is not mounted")
        with contextlib.ExitStack() as stack:
            descriptor = os.open(self._mount_point, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))


def _run(*command: str) -> str:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise CheckAbortedError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result.stdout
