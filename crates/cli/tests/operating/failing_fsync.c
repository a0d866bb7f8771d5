// Preloaded into a server, to make its disk fail as Linux's do. While the file FAILURE_TRIGGER
// exists, writes to the log succeed and are lost. The next fsync says so, once, and all later ones
// succeed. So a server that ignored the error, or tried again, would acknowledge what is not there.
// While the file STALL_TRIGGER exists, no fsync returns.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int lost_fd = -1;

static int is_log(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".raftlog");
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
    if (access(getenv("FAILURE_TRIGGER"), F_OK) == 0 && is_log(fd)) {
        lost_fd = fd;
        return count;
    }
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int fdatasync(int fd) {
    const char *stall = getenv("STALL_TRIGGER");
    while (stall && access(stall, F_OK) == 0) {
        usleep(50000);
    }
    if (fd != lost_fd) {
        return syscall(SYS_fdatasync, fd);
    }
    unlink(getenv("FAILURE_TRIGGER"));
    lost_fd = -1;
    errno = EIO;
    return -1;
}
