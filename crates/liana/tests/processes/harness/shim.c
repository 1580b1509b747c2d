// Preloaded into nodes, to make the system misbehave while one of these files lies beside a node's --data DIR:
//   DIR.full    writes to files in DIR fail with ENOSPC
//   DIR.nosync  syncs of those files fail with EIO
//   DIR.clock   the wall clock is off by the seconds that it holds; the monotonic clock is left alone
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static char data[4096];

__attribute__((constructor)) static void find_data(int count, char **words) {
    for (int i = 1; i < count; i++)
        if (!strcmp(words[i - 1], "--data") && !realpath(words[i], data)) data[0] = 0;
}

static int open_switch(const char *name) {
    char path[4200];
    snprintf(path, sizeof path, "%s.%s", data, name);
    return data[0] ? open(path, O_RDONLY | O_CLOEXEC) : -1;
}

static int fails(int file, const char *name, int error) {
    int on = open_switch(name);
    if (on < 0) return 0;
    close(on);
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, strlen(data))) return 0;
    errno = error;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
    return fails(file, "full", ENOSPC) ? -1 : REAL(write)(file, bytes, count);
}

int fsync(int file) { return fails(file, "nosync", EIO) ? -1 : REAL(fsync)(file); }

int fdatasync(int file) { return fails(file, "nosync", EIO) ? -1 : REAL(fdatasync)(file); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time), on = clock == CLOCK_REALTIME ? open_switch("clock") : -1;
    if (on < 0) return result;
    char text[32] = "";
    if (read(on, text, sizeof text - 1) > 0) time->tv_sec += atol(text);
    close(on);
    return result;
}
