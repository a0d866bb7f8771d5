// Preloaded into a server, to set its wall clock 1.9 s back. That is still near enough to count as right.

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = (int)syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        long nanoseconds = time->tv_nsec + 100000000;
        time->tv_sec += nanoseconds / 1000000000 - 2;
        time->tv_nsec = nanoseconds % 1000000000;
    }
    return result;
}
