/*
 * Preloaded into a process, this holds each sync up for as many microseconds as the file $COMMONS_SYNC_MICROS says, if
 * there is such a file. SlowDisk.java writes it. The wait comes first, so that nothing is safe any sooner than on a slow disk.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static int sync_slowly(const char *name, int file) {
    long micros = 0;
    FILE *setting = fopen(getenv("COMMONS_SYNC_MICROS"), "re");
    if (setting) {
        if (fscanf(setting, "%ld", &micros) != 1) {
            micros = 0;
        }
        fclose(setting);
    }
    struct timespec left = {micros / 1000000, micros % 1000000 * 1000};
    while (micros > 0 && nanosleep(&left, &left) != 0 && errno == EINTR) {
    }
    int (*next)(int) = dlsym(RTLD_NEXT, name);
    return next(file);
}

int fsync(int file) {
    return sync_slowly("fsync", file);
}

int fdatasync(int file) {
    return sync_slowly("fdatasync", file);
}
