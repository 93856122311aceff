/*
 * A library for LD_PRELOAD that gives a process the system calls of Linux 3.10. MEMINFO_FILE replaces /proc/meminfo.
 * With RHEL_7_9 defined, F_OFD_SETLK and O_DIRECT work, and MADV_FREE drops its pages at once.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fail_with_errno(int value) {
    errno = value;
    return -1;
}

/* finit_module is the last system call of 3.10. The later ones include getrandom, memfd_create and statx. */
__attribute__((constructor)) static void reject_new_system_calls(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, SYS_finit_module, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) err(1, "seccomp");
}

int open64(const char *path, int flags, int mode) {
    return syscall(SYS_openat, AT_FDCWD, strcmp(path, "/proc/meminfo") ? path : MEMINFO_FILE, flags, mode);
}

#ifdef RHEL_7_9
#define MADV_FREE_REPLACEMENT MADV_DONTNEED
#else
#define MADV_FREE_REPLACEMENT -1

int fcntl(int descriptor, int command, long argument) {
    if (command >= F_OFD_GETLK && command <= F_OFD_SETLKW) return fail_with_errno(EINVAL);
    if (command == F_SETFL && (argument & O_DIRECT)) return fail_with_errno(EINVAL);
    return syscall(SYS_fcntl, descriptor, command, argument);
}
#endif

int madvise(void *address, size_t length, int advice) {
    if (advice > MADV_DODUMP) return fail_with_errno(EINVAL);
    return syscall(SYS_madvise, address, length, advice == MADV_FREE ? MADV_FREE_REPLACEMENT : advice);
}

/* As on the overlayfs of such kernels, and on ZFS. */
int sync_file_range(int descriptor, long offset, long length, unsigned flags) {
    return 0;
}
