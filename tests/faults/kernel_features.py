"""Limits and seccomp filters that make a child process behave as on a restricted host."""

from __future__ import annotations

import errno
import os
import resource

import seccomp


def limit_descriptors(count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (count, count))


def deny_kernel_feature(feature: str) -> None:
    """Applies to the calling process for good, so call it only between fork and exec."""
    direct_flag = seccomp.Arg(2, seccomp.MASKED_EQ, os.O_DIRECT, os.O_DIRECT)
    error_number, *rule = {
        "io_uring": (errno.EPERM, "io_uring_setup"),
        "epoll_pwait2": (errno.ENOSYS, "epoll_pwait2"),
        "many epoll watches": (errno.ENOSPC, "epoll_ctl", seccomp.Arg(2, seccomp.GE, 150)),
        "direct I/O": (errno.EINVAL, "openat", direct_flag),
    }[feature]
    system_call_filter = seccomp.SyscallFilter(seccomp.ALLOW)
    system_call_filter.add_rule(seccomp.ERRNO(error_number), *rule)
    system_call_filter.load()
