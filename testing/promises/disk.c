// Preloaded into every node, it makes calls on the node's data fail or hang, as the file $DISKS/NODE says. The file may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { READS = 1, WRITES = 2, SYNCS = 4 };

// With an `error` of 0, the calls hang until the fault ends. `hits` counts the calls that met the fault.
static volatile struct { int calls, error, hits; } *fault;
static char data[256];

#define REFUSE(call, error) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error)

// These two calls would let a leader read its tables without the C library.
static void refuse_other_reads(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        REFUSE(SYS_preadv2, EAGAIN),
        REFUSE(SYS_io_uring_setup, EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

__attribute__((constructor)) static void map_fault(int count, char **words) {
    for (int i = 1; i < count; i++) {
        if (strcmp(words[i - 1], "--node")) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/%s", getenv("DISKS"), words[i]);
        snprintf(data, sizeof data, "/%s/data", words[i]);
        int file = open(path, O_RDWR | O_CREAT, 0600);
        if (file < 0 || ftruncate(file, sizeof *fault)) abort();
        fault = mmap(NULL, sizeof *fault, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        close(file);
        refuse_other_reads();
    }
}

static int fails(int file, int call) {
    if (!fault || !(fault->calls & call)) return 0;
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, data)) return 0;
    fault->hits++;
    while (fault->calls & call && !fault->error) usleep(10000);
    errno = fault->error;
    return fault->calls & call;
}

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long words[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(list, long);
    va_end(list);
    int call = number == SYS_read || number == SYS_pread64 ? READS
        : number == SYS_write || number == SYS_pwrite64 || number == SYS_fallocate ? WRITES
        : number == SYS_fsync || number == SYS_fdatasync ? SYNCS : 0;
    return fails(words[0], call) ? -1 : real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

ssize_t read(int file, void *bytes, size_t count) { return syscall(SYS_read, file, bytes, count); }
ssize_t pread(int file, void *bytes, size_t count, off_t at) { return syscall(SYS_pread64, file, bytes, count, at); }
ssize_t pread64(int file, void *bytes, size_t count, off64_t at) { return pread(file, bytes, count, at); }
ssize_t write(int file, const void *bytes, size_t count) { return syscall(SYS_write, file, bytes, count); }
ssize_t pwrite(int file, const void *bytes, size_t count, off_t at) { return syscall(SYS_pwrite64, file, bytes, count, at); }
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { return pwrite(file, bytes, count, at); }
int fallocate(int file, int mode, off_t at, off_t length) { return syscall(SYS_fallocate, file, mode, at, length); }
int fallocate64(int file, int mode, off64_t at, off64_t length) { return fallocate(file, mode, at, length); }
int fsync(int file) { return syscall(SYS_fsync, file); }
int fdatasync(int file) { return syscall(SYS_fdatasync, file); }
