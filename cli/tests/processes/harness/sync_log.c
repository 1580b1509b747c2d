// Preloaded into a process, to add the path of each file or folder that it syncs to the file `syncs` in its working folder.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int log = open("syncs", O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(log, "%s\n", path);
    close(log);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
