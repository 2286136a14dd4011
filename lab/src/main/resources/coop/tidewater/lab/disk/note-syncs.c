/*
 * Preloaded into a process, this notes what it has synced under the folder $COMMONS_DISK. VolatileDisk.java reads the notes.
 *
 * A file's note is its attribute user.synced: its length when it was last synced.
 * A folder's note is a listing, a folder in $COMMONS_LISTINGS that its attribute user.listing names. The listing has a hard
 * link to each file that the folder held when it was last synced, and a symbolic link to the listing of each subfolder.
 *
 * A note is taken before the sync returns, so whatever the process believes to be safe is noted.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

static pthread_mutex_t noting = PTHREAD_MUTEX_INITIALIZER;

/* A missing note would look like the process's own fault. */
static void require(int holds, const char *step) {
    if (!holds) {
        fprintf(stderr, "note-syncs: cannot %s: %s\n", step, strerror(errno));
        _exit(70);
    }
}

static int is_on_the_disk(int file) {
    const char *disk = getenv("COMMONS_DISK");
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return disk && readlink(link, path, sizeof path - 1) > 0 && strncmp(path, disk, strlen(disk)) == 0
           && (path[strlen(disk)] == '/' || path[strlen(disk)] == 0);
}

static void make_listing(char *listing) {
    snprintf(listing, PATH_MAX, "%s/XXXXXX", getenv("COMMONS_LISTINGS"));
    require(mkdtemp(listing) != NULL, "make a listing");
}

/* A folder that was never synced has an empty one. */
static void find_listing(int folder, char *listing) {
    memset(listing, 0, PATH_MAX);
    if (fgetxattr(folder, "user.listing", listing, PATH_MAX - 1) < 0) {
        make_listing(listing);
        require(fsetxattr(folder, "user.listing", listing, strlen(listing), 0) == 0, "name a listing");
    }
}

/* Another thread may be deleting the entry, which is then left out. */
static void list_entry(int folder, const char *name, int listing) {
    int subfolder = openat(folder, name, O_RDONLY | O_DIRECTORY);
    if (subfolder < 0) {
        require(linkat(folder, name, listing, name, 0) == 0 || errno == ENOENT || errno == EEXIST, "list a file");
        return;
    }
    char sublisting[PATH_MAX];
    find_listing(subfolder, sublisting);
    require(symlinkat(sublisting, listing, name) == 0, "list a folder");
    syscall(SYS_close, subfolder);
}

static void unlist_entry(int listing, const char *name, int unused) {
    unlinkat(listing, name, 0);
}

static void for_each_entry(int folder, const char *path, void (*visit)(int, const char *, int), int argument) {
    DIR *entries = fdopendir(openat(folder, path, O_RDONLY | O_DIRECTORY));
    require(entries != NULL, "read a folder");
    for (struct dirent *entry; (entry = readdir(entries));) {
        if (strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0) {
            visit(dirfd(entries), entry->d_name, argument);
        }
    }
    closedir(entries);
}

/* The listing is replaced at a stroke, since the power may go at any moment. */
static void note_folder(int folder) {
    char listing[PATH_MAX], draft[PATH_MAX];
    find_listing(folder, listing);
    make_listing(draft);
    int drafted = open(draft, O_RDONLY | O_DIRECTORY);
    for_each_entry(folder, ".", list_entry, drafted);
    syscall(SYS_close, drafted);
    require(renameat2(AT_FDCWD, draft, AT_FDCWD, listing, RENAME_EXCHANGE) == 0, "replace a listing");
    for_each_entry(AT_FDCWD, draft, unlist_entry, 0);
    rmdir(draft);
}

static void note(int file) {
    if (!is_on_the_disk(file)) {
        return;
    }
    pthread_mutex_lock(&noting);
    struct stat status;
    require(fstat(file, &status) == 0, "measure a file");
    if (S_ISDIR(status.st_mode)) {
        note_folder(file);
    } else {
        char length[24];
        int digits = snprintf(length, sizeof length, "%lld", (long long) status.st_size);
        require(fsetxattr(file, "user.synced", length, digits, 0) == 0, "note a length");
    }
    pthread_mutex_unlock(&noting);
}

static int sync_and_note(long call, int file) {
    int result = syscall(call, file);
    if (result == 0) {
        note(file);
    }
    return result;
}

int fsync(int file) {
    return sync_and_note(SYS_fsync, file);
}

int fdatasync(int file) {
    return sync_and_note(SYS_fdatasync, file);
}

/* A file that was opened to sync every write counts once it is closed. */
int close(int file) {
    int flags = fcntl(file, F_GETFL);
    if (flags != -1 && (flags & O_DSYNC)) {
        note(file);
    }
    return syscall(SYS_close, file);
}
