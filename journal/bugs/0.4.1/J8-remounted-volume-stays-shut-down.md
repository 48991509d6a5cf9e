# J8: `full-disks-3` failed once, and its cluster did not stop

- **Found by** a model, in the independent check of 0.4.0. The first error was lost, and the next run passed.
- **Symptom.** After `lose_zone_beside_full_disks`, two volumes were mounted but shut down. It recurred in 2 of 2 runs beside scripts that create mount namespaces.
- **Cause.** It is in the check, not in the product. A new mount namespace copies the existing mounts, and keeps their file systems alive. `umount` then succeeds, and `mount -o loop` returns the same instance, which the power cut has shut down.
  The kernel's log had no unmount, both other namespaces listed the volumes, and `unshare -m sleep 3` reproduced the state. That the first failure had this cause is an inference from the same symptom.
- **Fix.** `Volume.remount` mounts a copy of the image if its loop device is still attached. An aborted scenario reports the whole chain of errors; the traffic's failure had hidden the first.
- **A second fault,** which that chain then showed: a power cut can drop the file that fills the volume, and deleting it failed.
- **Test.** The scenario itself, with another mount namespace open.
- **Also seen.** In one run of `full-disks-9`, restarted coordinators counted as rebooted. A starting node deletes the runtime stores whose identity directory it cannot see, as from another mount namespace. That is the likely cause, and was not confirmed.
- **Cost.** None; only the checks changed.
