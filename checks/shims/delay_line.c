// Forwards IPv4 packets between one TUN device in each named network namespace, after a delay.
// Unlike netem, it needs no kernel module. Usage: delay_line NAMESPACE...
//
// The namespace of index i has the address 10.99.0.(i + 1). The file named by DELAY_FILE is an array
// of 64-bit integers, which may change at any time: element 1 + i is that namespace's one-way delay
// in microseconds. A packet gets the larger delay of its two ends.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define MAX_DEVICE_COUNT 8
#define QUEUE_CAPACITY 8192
#define MAX_WAIT_NANOS 500000000
#define DESTINATION_HOST_OFFSET 19

struct packet {
  int64_t due_nanos;
  ssize_t length;
  unsigned char *data;
};

// One for each source and destination, so that a long delay holds up no other pair.
static struct queue {
  uint64_t head, tail;
  struct packet packets[QUEUE_CAPACITY];
} queues[MAX_DEVICE_COUNT][MAX_DEVICE_COUNT];

static struct pollfd devices[MAX_DEVICE_COUNT];
static int device_count;
static volatile int64_t *delay_micros;

static void check_call(int succeeded, const char *name) {
  if (!succeeded) {
    perror(name);
    exit(1);
  }
}

static int64_t get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static int open_device(const char *namespace) {
  char path[256];
  snprintf(path, sizeof path, "/var/run/netns/%s", namespace);
  check_call(setns(open(path, O_RDONLY), CLONE_NEWNET) == 0, path);
  struct ifreq request = {.ifr_name = "delay0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  check_call(ioctl(descriptor, TUNSETIFF, &request) == 0, "TUNSETIFF");
  return descriptor;
}

// Returns the time until the next packet of the queue is due.
static int64_t send_due_packets(struct queue *queue, int descriptor) {
  for (; queue->head != queue->tail; queue->head++) {
    struct packet *packet = &queue->packets[queue->head % QUEUE_CAPACITY];
    int64_t wait_nanos = packet->due_nanos - get_nanos();
    if (wait_nanos > 0) return wait_nanos;
    if (write(descriptor, packet->data, packet->length) < 0) perror("write");
    free(packet->data);
  }
  return MAX_WAIT_NANOS;
}

// Drops a packet whose queue is full, as a router does.
static void receive_packets(int source) {
  static unsigned char buffer[65536];
  for (ssize_t length; (length = read(devices[source].fd, buffer, sizeof buffer)) > 0;) {
    int destination = buffer[DESTINATION_HOST_OFFSET] - 1;
    if (buffer[0] >> 4 != 4 || destination < 0 || destination >= device_count) continue;
    struct queue *queue = &queues[source][destination];
    if (queue->tail - queue->head == QUEUE_CAPACITY) continue;
    int64_t micros = delay_micros[source];
    if (delay_micros[destination] > micros) micros = delay_micros[destination];
    queue->packets[queue->tail++ % QUEUE_CAPACITY] =
        (struct packet){get_nanos() + micros * 1000, length, memcpy(malloc(length), buffer, length)};
  }
}

int main(int argument_count, char **arguments) {
  device_count = argument_count - 1;
  if (device_count < 2 || device_count > MAX_DEVICE_COUNT || !getenv("DELAY_FILE")) {
    fprintf(stderr, "expected DELAY_FILE, and 2 to %d namespaces\n", MAX_DEVICE_COUNT);
    return 2;
  }
  int64_t *values = mmap(NULL, 4096, PROT_READ, MAP_SHARED, open(getenv("DELAY_FILE"), O_RDONLY), 0);
  check_call(values != MAP_FAILED, "DELAY_FILE");
  delay_micros = values + 1;
  for (int index = 0; index < device_count; index++) {
    devices[index] = (struct pollfd){.fd = open_device(arguments[index + 1]), .events = POLLIN};
  }
  prctl(PR_SET_TIMERSLACK, 1);
  for (;;) {
    int64_t wait_nanos = MAX_WAIT_NANOS;
    for (int source = 0; source < device_count; source++) {
      for (int destination = 0; destination < device_count; destination++) {
        int64_t nanos = send_due_packets(&queues[source][destination], devices[destination].fd);
        if (nanos < wait_nanos) wait_nanos = nanos;
      }
    }
    ppoll(devices, device_count, &(struct timespec){.tv_nsec = wait_nanos}, NULL);
    for (int source = 0; source < device_count; source++) {
      if (devices[source].revents) receive_packets(source);
    }
  }
}
