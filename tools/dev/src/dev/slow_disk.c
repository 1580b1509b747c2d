// Preloaded into a leader, this makes each read of a table and each sync take longer, as on a slow disk with a deep queue:
// reads that are in flight together wait together. The delay, in microseconds, is the 4 bytes of the file that
// LIANA_DISK_DELAY_FILE names, so it can change while the leader runs.
//
// `make measure-updates` also sets LIANA_DISK_READ_COUNT_FILE, which names a file of 8 bytes. The library then counts the
// reads in that file, and delays only reads. It refuses direct I/O, so that the machine's own disk adds no time to them.
// If LIANA_DISK_NO_IO_URING is set, it refuses io_uring too, as many containers do.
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

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define SKIP_UNLESS(test, value, skip) BPF_JUMP(BPF_JMP | test | BPF_K, value, 0, skip)
#define FAIL_WITH(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define NO_SYSTEM_CALL (~0u)

static const uint32_t no_delay;
static const volatile uint32_t *delay_us = &no_delay;
static uint64_t *read_count;

// The leader reads the page cache with preadv2, and does not go through libc for that. Refusing the call sends every
// read the way that it would go if the graph were larger than memory.
static void refuse_system_calls(int refuses_direct_io, int refuses_io_uring) {
    struct sock_filter rules[] = {
        LOAD(nr),
        SKIP_UNLESS(BPF_JEQ, SYS_preadv2, 1), FAIL_WITH(EAGAIN),
        SKIP_UNLESS(BPF_JEQ, refuses_io_uring ? SYS_io_uring_setup : NO_SYSTEM_CALL, 1), FAIL_WITH(EPERM),
        SKIP_UNLESS(BPF_JEQ, refuses_direct_io ? SYS_fcntl : NO_SYSTEM_CALL, 5),
        LOAD(args[1]), SKIP_UNLESS(BPF_JEQ, F_SETFL, 3),
        LOAD(args[2]), SKIP_UNLESS(BPF_JSET, O_DIRECT, 1), FAIL_WITH(EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

static void *map_file(const char *path, size_t size) {
    int file = open(path ?: "", O_RDWR | O_CLOEXEC);
    void *mapped = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    return mapped;
}

__attribute__((constructor)) static void start(void) {
    delay_us = map_file(getenv("LIANA_DISK_DELAY_FILE"), sizeof *delay_us);
    const char *count_file = getenv("LIANA_DISK_READ_COUNT_FILE");
    if (count_file) {
        read_count = map_file(count_file, sizeof *read_count);
        // By default the kernel would add up to 50 microseconds to each sleep.
        prctl(PR_SET_TIMERSLACK, 1);
    }
    refuse_system_calls(count_file != NULL, getenv("LIANA_DISK_NO_IO_URING") != NULL);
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
    unsigned reads = 0;
    if (number == SYS_pread64) reads = 1;
    // The second argument of io_uring_enter is the number of reads that it submits.
    if (number == SYS_io_uring_enter) reads = words[1];
    if (reads && read_count) __atomic_fetch_add(read_count, reads, __ATOMIC_RELAXED);
    int is_sync = number == SYS_fsync || number == SYS_fdatasync;
    if (reads || (is_sync && !read_count)) wait_for_disk();
    return real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) { return syscall(SYS_pread64, file, buffer, count, offset); }

ssize_t pread(int file, void *buffer, size_t count, off_t offset) { return pread64(file, buffer, count, offset); }

int fsync(int file) { return syscall(SYS_fsync, file); }

int fdatasync(int file) { return syscall(SYS_fdatasync, file); }
