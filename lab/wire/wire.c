/* wire ROUND_TRIP_MS LOSS_PERCENT: gives the TUN device "wire" its own packets back, in order and after half the round trip. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PACKET_BYTES = 1 << 16, READS_PER_TURN = 64, NICENESS = -15 };

struct packet {
  struct packet *next;
  double due_millis;
  ssize_t size;
  char bytes[];
};

static double now_millis(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int count, char **arguments) {
  struct ifreq device = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (count != 3 || tun < 0 || ioctl(tun, TUNSETIFF, &device) < 0) {
    perror("wire");
    return 2;
  }
  double delay_millis = atof(arguments[1]) / 2, loss = atof(arguments[2]) / 100;
  setpriority(PRIO_PROCESS, 0, NICENESS); /* A real wire does not wait for the nodes' processors. */

  struct packet *oldest = NULL, **end = &oldest;
  for (;;) {
    while (oldest && oldest->due_millis <= now_millis()) {
      struct packet *due = oldest;
      if (write(tun, due->bytes, due->size) < 0) perror("wire");
      if (!(oldest = due->next)) end = &oldest;
      free(due);
    }
    double wait_millis = oldest ? oldest->due_millis - now_millis() : 1000;
    poll(&(struct pollfd){.fd = tun, .events = POLLIN}, 1, wait_millis < 0 ? 0 : 1 + (int) wait_millis);

    static char bytes[MAX_PACKET_BYTES];
    ssize_t size;
    for (int reads = 0; reads < READS_PER_TURN && (size = read(tun, bytes, sizeof bytes)) > 0; reads++) {
      if (drand48() < loss) continue;
      struct packet *taken = malloc(sizeof *taken + size);
      *taken = (struct packet){.due_millis = now_millis() + delay_millis, .size = size};
      memcpy(taken->bytes, bytes, size);
      *end = taken;
      end = &taken->next;
    }
  }
}
