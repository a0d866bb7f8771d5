// Preloaded into a server, to make a pause look like a suspend of its machine: the monotonic clock
// loses as many nanoseconds as the first eight bytes of the file SUSPENDED_NS say. Other clocks go on.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *suspended_ns;

__attribute__((constructor)) static void map_file(void) {
    suspended_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED_NS"), O_RDONLY), 0);
}

static struct timespec shifted(const struct timespec *time, long by_ns) {
    long ns = time->tv_nsec + by_ns % 1000000000 + 1000000000;
    return (struct timespec){time->tv_sec + by_ns / 1000000000 + ns / 1000000000 - 1, ns % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (suspended_ns && clock == CLOCK_MONOTONIC) *time = shifted(time, -*suspended_ns);
    return result;
}

// A wait for a deadline by that clock would otherwise end at once.
long syscall(long number, long a, long operation, long c, long timeout, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    struct timespec deadline;
    if (suspended_ns && number == SYS_futex && timeout
        && (operation & 0xffff & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET) {
        deadline = shifted((struct timespec *)timeout, *suspended_ns);
        timeout = (long)&deadline;
    }
    return real(number, a, operation, c, timeout, e, f);
}
