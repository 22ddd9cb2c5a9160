// Preloaded into a node, to stand in for a disk that is slow. Nothing else is changed. While the file $SLOW.read exists,
// each read of a table takes $SLOW_MS. $SLOW.sync does the same for syncs. No block is ever in the page cache (preadv2
// gives EAGAIN), as when the data is far larger than memory.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void linger(const char *kind) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s.%s", getenv("SLOW"), kind);
    if (access(flag, F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_MS")));
}
int fdatasync(int fd) { linger("sync"); return syscall(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) { linger("read"); return syscall(SYS_pread64, fd, bytes, count, at); }

__attribute__((constructor)) static void never_cached(void) {
    struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {4, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}
