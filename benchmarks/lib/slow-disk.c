// Preloaded into a node, this makes every read of a table file take READ_DELAY_US longer, as on a slow disk with a deep
// queue: reads that are in flight together wait together. It covers pread and io_uring. The node is refused direct I/O
// and reads that must not block, so that each read passes through here and the machine's own disk adds nothing.
// With NO_IO_URING set, io_uring is refused too, as in many containers. Writes and syncs are left alone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define UNLESS(test, value, skip) BPF_JUMP(BPF_JMP | test | BPF_K, value, 0, skip)
#define FAIL(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))

static struct timespec delay;
// How many reads there have been, in a file of 8 bytes named by READ_COUNT_FILE.
static unsigned long uncounted, *reads = &uncounted;

__attribute__((constructor)) static void start(void) {
    delay.tv_nsec = 1000 * atol(getenv("READ_DELAY_US") ?: "100");
    // By default the kernel would add up to 50 microseconds to each sleep.
    prctl(PR_SET_TIMERSLACK, 1);
    int file = open(getenv("READ_COUNT_FILE") ?: "", O_RDWR | O_CLOEXEC);
    if (file >= 0) reads = mmap(NULL, sizeof *reads, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);

    struct sock_filter rules[] = {
        LOAD(nr),
        UNLESS(BPF_JEQ, SYS_preadv2, 1), FAIL(EAGAIN),
        UNLESS(BPF_JEQ, getenv("NO_IO_URING") ? SYS_io_uring_setup : ~0u, 1), FAIL(EPERM),
        UNLESS(BPF_JEQ, SYS_fcntl, 5),
        LOAD(args[1]), UNLESS(BPF_JEQ, F_SETFL, 3),
        LOAD(args[2]), UNLESS(BPF_JSET, O_DIRECT, 1), FAIL(EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}

static void wait_for(unsigned long count) {
    __atomic_fetch_add(reads, count, __ATOMIC_RELAXED);
    if (count && delay.tv_nsec) nanosleep(&delay, NULL);
}

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) {
    wait_for(1);
    return syscall(SYS_pread64, file, buffer, count, offset);
}

ssize_t pread(int file, void *buffer, size_t count, off_t offset) { return pread64(file, buffer, count, offset); }

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long words[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(list, long);
    va_end(list);
    // The second argument is the number of reads submitted.
    if (number == SYS_io_uring_enter) wait_for((unsigned)words[1]);
    return real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
