// Preloaded into nodes, to make the system misbehave while one of these control files exists beside a node's --data DIR,
// or beside the folder that `liana backup DIR` writes. For `liana proxy` and `import`, DIR is that word, in the working folder:
//   DIR.full    writes to files in DIR fail with ENOSPC
//   DIR.nosync  syncs of those files fail with EIO
//   DIR.held    a sync of the synced position adds a byte to it, and stops until it is removed
//   DIR.stuck   a sync of the log that has new bytes to cover adds the line "0 stuck" to DIR.synced, and never ends
//   DIR.slow    each sync takes 0.6 s longer
//   DIR.synced  each sync adds a line to it: how much of the file was written when the sync began, and its path
//   DIR.clock   the wall clock is off by the seconds that it holds; the monotonic clock is left alone
//   DIR.slept   the machine has been suspended for the seconds that it holds, which only CLOCK_BOOTTIME counts
//   DIR.stall   a thread that reads the wall clock while a socket holds "ECHO stall" adds a byte to it, and stops until it is removed
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static char data[4096];

__attribute__((constructor)) static void find_data(int count, char **words) {
    const char *before_folder[] = {"--data", "backup", "restore", "undo"};
    for (int i = 1; i < count; i++)
        for (size_t j = 0; j < sizeof before_folder / sizeof *before_folder; j++)
            if (!strcmp(words[i - 1], before_folder[j]) && !realpath(words[i], data)) data[0] = 0;
    if (count > 1 && (!strcmp(words[1], "proxy") || !strcmp(words[1], "import")) && getcwd(data, sizeof data - 8))
        strcat(strcat(data, "/"), words[1]);
}

static int open_control_file(const char *name, int mode) {
    char path[4200];
    snprintf(path, sizeof path, "%s.%s", data, name);
    return data[0] ? open(path, mode | O_CLOEXEC) : -1;
}

static int is_in_data(int file, char path[4096]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, 4095) >= 0 && !strncmp(path, data, strlen(data));
}

static int fails(int file, const char *name, int error) {
    int control = open_control_file(name, O_RDONLY);
    if (control < 0) return 0;
    close(control);
    char path[4096] = "";
    if (!is_in_data(file, path)) return 0;
    errno = error;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
    return fails(file, "full", ENOSPC) ? -1 : REAL(write)(file, bytes, count);
}

static void hold_if_asked(int file) {
    int control = open_control_file("held", O_WRONLY | O_APPEND);
    if (control < 0) return;
    char path[4096] = "";
    struct stat status;
    if (is_in_data(file, path) && strstr(path, "/synced-") && write(control, "x", 1) == 1)
        while (!fstat(control, &status) && status.st_nlink > 0) usleep(1000);
    close(control);
}

static void stick_if_asked(int file) {
    static off_t covered;
    char path[4096] = "";
    if (!is_in_data(file, path) || !strstr(path, ".log")) return;
    off_t earlier = covered;
    covered = lseek(file, 0, SEEK_CUR);
    if (covered == earlier || !fails(file, "stuck", 0)) return;
    dprintf(open_control_file("synced", O_WRONLY | O_APPEND), "0 stuck\n");
    for (;;) pause();
}

static int sync_with(int (*real)(int), int file) {
    hold_if_asked(file);
    stick_if_asked(file);
    struct stat before;
    off_t position = lseek(file, 0, SEEK_CUR);
    if (fails(file, "slow", 0)) usleep(600000);
    if (fails(file, "nosync", EIO) || fstat(file, &before) || real(file)) return -1;
    int record = open_control_file("synced", O_WRONLY | O_APPEND);
    if (record < 0) return 0;
    char path[4096] = "";
    // A write-ahead log is padded, so it is longer than what has been written to it.
    if (is_in_data(file, path))
        dprintf(record, "%lld %s\n", (long long)(strstr(path, ".log") ? position : before.st_size), path);
    close(record);
    return 0;
}

int fsync(int file) { return sync_with(REAL(fsync), file); }

int fdatasync(int file) { return sync_with(REAL(fdatasync), file); }

static void stall_if_asked(void) {
    int control = open_control_file("stall", O_WRONLY);
    if (control < 0) return;
    for (int socket = 0; socket < 1024; socket++) {
        char next[11] = "";
        struct stat file;
        recv(socket, next, sizeof next - 1, MSG_PEEK | MSG_DONTWAIT);
        if (!strcmp(next, "ECHO stall") && write(control, "x", 1) == 1)
            while (!fstat(control, &file) && file.st_nlink > 0) usleep(1000);
    }
    close(control);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    const char *name = clock == CLOCK_REALTIME ? "clock" : clock == CLOCK_BOOTTIME ? "slept" : NULL;
    int result = REAL(clock_gettime)(clock, time), control = name ? open_control_file(name, O_RDONLY) : -1;
    if (clock == CLOCK_REALTIME) stall_if_asked();
    if (control < 0) return result;
    char text[32] = "";
    if (read(control, text, sizeof text - 1) > 0) {
        // The extra second keeps the nanoseconds positive.
        long nanos = time->tv_nsec + (long)((atof(text) - atol(text) + 1) * 1e9);
        time->tv_sec += atol(text) - 1 + nanos / 1000000000;
        time->tv_nsec = nanos % 1000000000;
    }
    close(control);
    return result;
}
