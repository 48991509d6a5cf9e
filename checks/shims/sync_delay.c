// LD_PRELOAD library that counts and prolongs fsync and fdatasync. On tmpfs, that stands in for a
// device of known latency.
//
// The file named by DELAY_FILE is an array of 64-bit integers: element 0 is the delay in
// microseconds, which may change at any time, and element 64 counts the calls.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define COUNT_INDEX 64

static volatile int64_t *values;

__attribute__((constructor)) static void map_delay_file(void) {
  const char *path = getenv("DELAY_FILE");
  int descriptor = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
  values = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (values == MAP_FAILED) {
    perror("DELAY_FILE");
    exit(1);
  }
  close(descriptor);
}

static int sync_slowly(long call_number, int descriptor) {
  __atomic_fetch_add(&values[COUNT_INDEX], 1, __ATOMIC_RELAXED);
  int64_t micros = values[0];
  if (micros > 0) {
    prctl(PR_SET_TIMERSLACK, 1);
    nanosleep(&(struct timespec){micros / 1000000, micros % 1000000 * 1000}, NULL);
  }
  return syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }
