"""A collector with a connection to each switch, of which many have just gone off."""

import asyncio
from types import SimpleNamespace

from hopsight.base.gnmi_settings import Gnmi
from hopsight.repair.gnmi.collector import READINGS_AT_ONCE, Collector


def test_readings_that_hang_keep_no_other_switch_waiting():
    async def read() -> object:
        collector = Collector(Gnmi(insecure=True, target="{name}:6030"), SimpleNamespace(metadata=()))
        off, on = (SimpleNamespace(once=lambda _, s=s: asyncio.sleep(s, "read")) for s in (60, 0))
        hanging = [asyncio.create_task(collector._once("off", off, None)) for _ in range(READINGS_AT_ONCE)]
        await asyncio.sleep(0)
        answer = await asyncio.wait_for(collector._once("on", on, None), 10)
        return answer, any(task.done() for task in hanging)

    assert asyncio.run(read()) == ("read", False)
