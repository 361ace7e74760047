"""The survey's wire on a prober's own machine. The copies come from an interface here, or through pipes."""

import queue
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput, blaming
from hopsight.topology.addresses import copy_families, families_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.outline import barred_checks, uplinks_of
from hopsight.wire.merged import Merged
from hopsight.wire.pcap import read_pcap
from hopsight.wire.tap import ONLY_GRE, Tap, interface_index, only_tcp_port
from hopsight.wire.trains import pack, unpack
from hopsight.wire.uplinks import UplinkSender

RING_BYTES, POLL_S = 32 << 20, 0.02
PIPE_START_S = 3.0  # for a capture on another machine to begin


class Interfaces:
    def __init__(self, config: Config, prober: str, fabric: Fabric, interface: str | None, pipes: list[Path]) -> None:
        """Without `interface` or `pipes`, it listens for copies on every interface."""
        with blaming(f"probers.{prober}.uplinks"):
            self._sender = UplinkSender(uplinks_of(config, prober, fabric))
            self._sender.keep_off(barred_checks(fabric, prober))
            wanted = only_tcp_port(config.probing.port)
            self._answers = Merged(*(Tap(None, wanted, None, RING_BYTES, family) for family in families_of(fabric)))
        self._copies, self._piped = None, queue.SimpleQueue[bytes | BadInput]()
        if interface or not pipes:
            with blaming("--interface"):
                if interface:
                    interface_index(interface)
                # A group has fragments joined. No analyzer's has this number, so this takes none of their copies.
                taps = (Tap(interface, ONLY_GRE, config.probing.port, RING_BYTES, it) for it in copy_families(fabric))
                self._copies = Merged(*taps)
        for pipe in pipes:
            threading.Thread(target=self._read, args=(pipe,), daemon=True).start()
        time.sleep(PIPE_START_S * bool(pipes))

    @property
    def now(self) -> float:
        return time.monotonic()

    def _read(self, pipe: Path) -> None:
        try:
            for packet in read_pcap(pipe):
                self._piped.put(packet)
            raise BadInput(f"{pipe}: it ended. Give a pipe from a capture that is running, as of `tcpdump -U -w -`")
        except BadInput as error:
            self._piped.put(error)

    def _drain_pipes(self) -> Iterator[bytes]:
        with suppress(queue.Empty):
            while True:
                if isinstance(packet := self._piped.get_nowait(), BadInput):
                    raise packet
                yield packet

    def exchange(self, probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        answers, copies, until = list[bytes](), list(self._drain_pipes()), time.monotonic() + seconds
        if probes and self._sender.send(pack(probes)) is not True:
            raise BadInput("the kernel refused a probe. Check that the uplinks are up, with an MTU of 1,500 or more")
        while (left := until - time.monotonic()) > 0 or probes:
            time.sleep(min(max(left, 0), POLL_S))
            probes = []
            for tap, found in ((self._answers, answers), (self._copies, copies)):
                for packets in iter(tap.receive, None) if tap else ():
                    found += unpack(packets)
        if self._answers.overflows() or (self._copies and self._copies.overflows()):
            raise BadInput("this machine could not keep up. Lower the rate, and stop any prober that is running")
        return answers, [*copies, *self._drain_pipes()]
