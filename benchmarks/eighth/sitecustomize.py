"""Loaded into every process of `role_cpu.py`'s cluster, whichever checkout that runs.

An eighth of a fleet would get the least allowance of marked probes, which is five times its share. EIGHTH_MARKED
puts its share in place of that. EIGHTH_PACE holds the pace, so that two runs send as many probes.
With PERF_MAPS, `perf` is told the names of Numba's kernels.
"""

import importlib.abc
import importlib.machinery
import os
import struct
import sys
from typing import Any


def _give_share(rates):
    rates.LEAST_MARKED = int(os.environ.get("EIGHTH_MARKED", rates.LEAST_MARKED))


def _hold_pace(pacer):
    if pace := float(os.environ.get("EIGHTH_PACE", 0)):
        pacer.BusyPacer.review = lambda self, *_: setattr(self, "pace", pace)


def _use_two_workers(director):
    director.BUSY_WORKERS = 2  # as for each of eight probers on 32 cores


def _functions(elf):
    """The name, section, offset and size of each function in an object file."""
    start, count = struct.unpack_from("<Q", elf, 0x28)[0], struct.unpack_from("<H", elf, 0x3C)[0]
    sections = [struct.unpack_from("<IIQQQQIIQQ", elf, start + 64 * at) for at in range(count)]
    _, _, _, _, offset, size, names, *_ = next(section for section in sections if section[1] == 2)
    for name, info, _, section, value, length in struct.iter_unpack("<IBBHQQ", elf[offset : offset + size]):
        if info & 15 == 2 and section:
            at = sections[names][4] + name
            yield elf[at : elf.index(0, at)].decode(), section, value, length


def _name_kernels(codegen):
    load, lines = codegen.CPUCodeLibrary._unserialize.__func__, list[str]()

    def write():
        with open(f"/tmp/perf-{os.getpid()}.map", "w") as file:
            file.writelines(lines)

    def load_and_name(cls, generator, state):
        library = load(cls, generator, state)
        functions = list(_functions(state[2][0])) if state[1] == "object" else []
        for own, section, offset, _ in [each for each in functions if each[0].startswith("_ZN7cpython")][:1]:
            base = generator._engine.get_function_address(own) - offset
            lines.extend(f"{base + at:x} {size:x} {name[:90]}\n" for name, of, at, size in functions if of == section)
            write()
        return library

    codegen.CPUCodeLibrary._unserialize = classmethod(load_and_name)
    os.register_at_fork(after_in_child=write)


PATCHES = {"hopsight.plan.rates": _give_share, "hopsight.prober.pacer": _hold_pace}
PATCHES |= {"hopsight_lab.network.director": _use_two_workers}
PATCHES |= {"numba.core.codegen": _name_kernels} if "PERF_MAPS" in os.environ else {}


class Patcher(importlib.abc.MetaPathFinder):
    def find_spec(self, name, path, target=None):
        if name in PATCHES and (spec := importlib.machinery.PathFinder.find_spec(name, path)):
            loader: Any = spec.loader
            run = loader.exec_module
            loader.exec_module = lambda module: (run(module), PATCHES[name](module))
            return spec
        return None


sys.meta_path.insert(0, Patcher())
