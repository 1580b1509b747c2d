// Preloaded into a leader, this makes each read of a table and each sync take longer, as on a slow disk with a deep queue:
// reads that are in flight together wait together. The delay, in microseconds, is the 4 bytes of the file that
// LIANA_DISK_DELAY_FILE names, so it can change while the leader runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const uint32_t no_delay;
static const volatile uint32_t *delay_us = &no_delay;

// The leader reads the page cache with preadv2, and does not go through libc for that. Refusing the call sends every
// read the way that it would go if the graph were larger than memory.
static void block_page_cache_reads(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("LIANA_DISK_DELAY_FILE") ?: "", O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof *delay_us, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    delay_us = mapped;
    block_page_cache_reads();
}

static void wait_for_disk(void) {
    uint32_t us = *delay_us;
    struct timespec left = {us / 1000000, us % 1000000 * 1000};
    while (us && nanosleep(&left, &left)) {}
}

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long words[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(list, long);
    va_end(list);
    // The second argument of io_uring_enter is the number of reads that it submits.
    int submits = number == SYS_io_uring_enter && (unsigned)words[1] > 0;
    if (submits || number == SYS_pread64 || number == SYS_fsync || number == SYS_fdatasync) wait_for_disk();
    return real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) { return syscall(SYS_pread64, file, buffer, count, offset); }

ssize_t pread(int file, void *buffer, size_t count, off_t offset) { return pread64(file, buffer, count, offset); }

int fsync(int file) { return syscall(SYS_fsync, file); }

int fdatasync(int file) { return syscall(SYS_fdatasync, file); }
