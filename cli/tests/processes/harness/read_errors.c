// Preloaded into nodes. While the file `unreadable` exists in their working folder, reads of the files whose paths
// contain its text fail with EIO, or with ENODATA if the file `no-data` exists too. Each failure adds a byte to the
// file `failed-reads`.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int file) {
    char part[256] = "", link[64], path[4096] = "";
    int control = open("unreadable", O_RDONLY | O_CLOEXEC);
    if (control < 0) return 0;
    long length = syscall(SYS_read, control, part, sizeof part - 1);
    close(control);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (length <= 0 || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, part)) return 0;
    int record = open("failed-reads", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    dprintf(record, ".");
    close(record);
    errno = access("no-data", F_OK) ? EIO : ENODATA;
    return 1;
}

ssize_t read(int file, void *bytes, size_t count) { return fails(file) ? -1 : syscall(SYS_read, file, bytes, count); }

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, bytes, count, offset);
}

ssize_t pread(int file, void *bytes, size_t count, off_t offset) { return pread64(file, bytes, count, offset); }
