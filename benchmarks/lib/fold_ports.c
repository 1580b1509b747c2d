// Preloaded into a proxy or a client, this folds the ports of many followers onto those of a few. Of the FOLD_PORTS ports from
// FOLD_FIRST on, each leads to one of the first FOLD_ONTO. The program still keeps a connection for each follower that it knows.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    struct sockaddr_in folded;
    if (address->sa_family == AF_INET) {
        folded = *(const struct sockaddr_in *)address;
        int first = atoi(getenv("FOLD_FIRST")), index = ntohs(folded.sin_port) - first;
        if (index >= 0 && index < atoi(getenv("FOLD_PORTS")))
            folded.sin_port = htons(first + index % atoi(getenv("FOLD_ONTO")));
        address = (const struct sockaddr *)&folded;
    }
    return syscall(SYS_connect, socket, address, length);
}
