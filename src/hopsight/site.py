"""What every prober, analyzer and localizer works out alike from the configuration and the topology."""

from dataclasses import dataclass

from hopsight.config import Probing, Promise
from hopsight.rates import Rates, plan_rates
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import Tours
from hopsight.wire.tokens import Tokens


@dataclass(frozen=True)
class Site:
    fabric: Fabric
    tours: Tours
    promise: Promise
    probing: Probing
    rates: Rates
    tokens: Tokens

    @classmethod
    def of(cls, fabric: Fabric, promise: Promise, probing: Probing, secret: bytes) -> "Site":
        tours = Tours(fabric, probing.longest_sweep)
        return cls(fabric, tours, promise, probing, plan_rates(promise, probing, fabric, tours), Tokens(secret))
