"""The `bpf` system call, which the C library does not offer."""

import ctypes
import errno
import os
import platform
import struct

NUMBERS = {"x86_64": 321, "aarch64": 280}

libc = ctypes.CDLL(None, use_errno=True)


def checked(result: int, call: str) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{call}: {os.strerror(ctypes.get_errno())}")
    return result


def bpf(command: int, shape: str, *fields: int | bytes) -> int:
    """`shape` is for `struct.pack`. Bytes are passed by their address."""
    if platform.machine() not in NUMBERS:
        raise OSError(errno.ENOSYS, f"bpf: its number on {platform.machine()} is not known")
    kept = [ctypes.create_string_buffer(field) if isinstance(field, bytes) else field for field in fields]
    packed = struct.pack(shape, *(field if isinstance(field, int) else ctypes.addressof(field) for field in kept))
    return checked(libc.syscall(NUMBERS[platform.machine()], command, packed, len(packed)), "bpf")
