"""Which process is at the other end of a loopback connection. A socket is known by its inode.

Reading /proc/net/tcp would tell too, but that walks every socket on the machine for each question.
"""

import os
import socket
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
ANY_STATE, NO_COOKIE = 0xFFFFFFFF, b"\xff" * 8
HEADER = struct.Struct("=IHHII")  # struct nlmsghdr
INODE_AT = HEADER.size + 68  # idiag_inode in struct inet_diag_msg


def far_socket(accepted: socket.socket) -> int:
    """The inode of the socket that connected to this one; 0 if that is closed already."""
    (far_host, far_port), (host, port) = accepted.getpeername(), accepted.getsockname()
    ends = struct.pack("!HH16s16sI", far_port, port, socket.inet_aton(far_host), socket.inet_aton(host), 0)
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ANY_STATE) + ends + NO_COOKIE
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(HEADER.pack(HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        reply = kernel.recv(4096)
    found = HEADER.unpack_from(reply)[1] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", reply, INODE_AT)[0] if found else 0


def family_of(pid: int) -> Iterator[int]:
    """A process and what its main thread has started. Looking at every process, or every thread, is too slow."""
    yield pid
    with suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split():
            yield from family_of(int(child))


def sockets_of(pids: Iterable[int]) -> set[int]:
    inodes = set()
    for pid in pids:
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    kind, _, inode = os.readlink(f"/proc/{pid}/fd/{descriptor}").partition(":")
                    if kind == "socket":
                        inodes.add(int(inode.strip("[]")))
    return inodes
