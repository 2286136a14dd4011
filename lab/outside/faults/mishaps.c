/*
 * Preloaded into a process, this makes its calls on files under $MISHAP_FOLDER fail, wait or stop the process. It also holds threads, and steps the wall clock.
 * The orders are in the file $MISHAP_ORDERS, which mishaps.js writes while the process runs.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WRITE = 1, SYNC = 2, READ = 4, OPEN = 8, RELINK = 16, IDLE = 32 };

static struct {
    int calls, spared, left, error, delay_millis, stops, struck, clock_seconds;
    char path_part[32];
} *orders;

static const char *folder;

#define NEXT(name) ({ static void *next; (typeof(&name)) (next ?: (next = dlsym(RTLD_NEXT, #name))); })

__attribute__((constructor)) static void take_orders(void) {
    folder = getenv("MISHAP_FOLDER");
    int file = syscall(SYS_openat, AT_FDCWD, getenv("MISHAP_ORDERS"), O_RDWR);
    orders = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    syscall(SYS_close, file);
}

static int is_ordered(int call) {
    return orders && (orders->calls & call);
}

static int fails_at(int call, const char *path) {
    if (!is_ordered(call) || strncmp(path, folder, strlen(folder)) != 0 || !strstr(path + strlen(folder), orders->path_part)
        || __sync_fetch_and_sub(&orders->spared, 1) > 0 || __sync_fetch_and_sub(&orders->left, 1) <= 0) {
        return 0;
    }
    __sync_fetch_and_add(&orders->struck, 1);
    if (orders->stops) {
        raise(SIGSTOP);
    }
    for (int waited = 0; waited < orders->delay_millis; waited += 10) {
        usleep(10000);
    }
    int error = orders->error;
    errno = error ?: errno;
    return error;
}

static int fails(int call, int file) {
    if (!is_ordered(call)) {
        return 0;
    }
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 ? fails_at(call, path) : 0;
}

/* A write that fails has written half. */
ssize_t write(int file, const void *bytes, size_t count) {
    int error = fails(WRITE, file);
    ssize_t written = NEXT(write)(file, bytes, error ? count / 2 : count);
    return error ? (errno = error, -1) : written;
}

int fsync(int file) { return fails(SYNC, file) ? -1 : NEXT(fsync)(file); }
int fdatasync(int file) { return fails(SYNC, file) ? -1 : NEXT(fdatasync)(file); }
ssize_t read(int file, void *bytes, size_t count) { return fails(READ, file) ? -1 : NEXT(read)(file, bytes, count); }
ssize_t pread(int file, void *bytes, size_t count, off_t at) { return fails(READ, file) ? -1 : NEXT(pread)(file, bytes, count, at); }
ssize_t pread64(int file, void *bytes, size_t count, off64_t at) { return pread(file, bytes, count, at); }
int rename(const char *from, const char *to) { return fails_at(RELINK, to) ? -1 : NEXT(rename)(from, to); }
int unlink(const char *path) { return fails_at(RELINK, path) ? -1 : NEXT(unlink)(path); }

int open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return fails_at(OPEN, path) ? -1 : NEXT(open)(path, flags, mode);
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

static int is_held(void) {
    char name[16];
    return is_ordered(IDLE) && prctl(PR_GET_NAME, name) == 0 && strstr(name, orders->path_part);
}

/* A thread with path_part in its name wakes late from its next wait. There it holds up neither the collector nor whoever wakes it. */
int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) {
    if (!is_held()) {
        return NEXT(pthread_cond_wait)(condition, mutex);
    }
    __sync_fetch_and_add(&orders->struck, 1);
    pthread_mutex_unlock(mutex);
    while (is_held()) {
        usleep(10000);
    }
    return pthread_mutex_lock(mutex);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = NEXT(clock_gettime)(clock, time);
    time->tv_sec += orders && clock == CLOCK_REALTIME ? orders->clock_seconds : 0;
    return result;
}
