/* Preloaded into a node, this makes each flush take 100 ms longer while $SLOW_DISKS has a file
 * named after the process, and holds every flush while that folder has one named "hung". */

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char slow[4096], hung[4096];
    snprintf(slow, sizeof slow, "%s/%d", getenv("SLOW_DISKS"), getpid());
    snprintf(hung, sizeof hung, "%s/hung", getenv("SLOW_DISKS"));
    if (access(slow, F_OK) == 0) {
        usleep(100000);
    }
    while (access(hung, F_OK) == 0) {
        usleep(10000);
    }
    return (int)syscall(SYS_fdatasync, file);
}
