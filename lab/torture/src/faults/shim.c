// Preloaded into every tortured process. See shim.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// In whole seconds.
struct skew {
    int64_t monotonic, wall;
};

static struct skew none;
static volatile struct skew *skew = &none;

__attribute__((constructor)) static void start(void) {
    // A write past the limit on file size then fails, as on a full disk, instead of killing us.
    signal(SIGXFSZ, SIG_IGN);

    const char *folder = getenv("TESSEL_SKEW_FOLDER");
    if (!folder) return;
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", folder, getpid());
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(file, sizeof none) < 0) abort();
    skew = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    if (skew == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += skew->monotonic;
    if (clock == CLOCK_REALTIME) time->tv_sec += skew->wall;
    return result;
}

// Rust's timed waits hand the kernel a deadline read from the skewed clock, so it is turned back.
long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long args[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) args[i] = va_arg(list, long);
    va_end(list);

    struct timespec deadline;
    if (number == SYS_futex && ((int)args[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && args[3]) {
        deadline = *(struct timespec *)args[3];
        deadline.tv_sec -= args[1] & FUTEX_CLOCK_REALTIME ? skew->wall : skew->monotonic;
        if (deadline.tv_sec < 0) deadline.tv_sec = 0;
        args[3] = (long)&deadline;
    }
    return real(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
