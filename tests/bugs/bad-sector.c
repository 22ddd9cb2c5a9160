// Preloaded into one node, to stand in for a disk with one unreadable sector. Nothing else is changed.
// Reads of the file $BAD_FILE that touch the offset $BAD_AT fail with EIO. As on a real disk, they are never cached.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    char link[64], path[4096] = "";
    off64_t bad = atoll(getenv("BAD_AT"));
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (at <= bad && bad < at + (off64_t)count && readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, getenv("BAD_FILE")))
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, count, at);
}

__attribute__((constructor)) static void never_cached(void) {
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {4, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}
