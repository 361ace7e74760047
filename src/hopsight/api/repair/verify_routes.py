"""The routes for verifications."""

import time
from typing import Annotated

from fastapi import APIRouter, HTTPException, Path

from hopsight.api.auth import Caller
from hopsight.api.readers.turns import LOOKUPS
from hopsight.api.routes import Node, problems
from hopsight.ledger import codec
from hopsight.ledger.repairs import verifications
from hopsight.plan.classes import class_names
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_schema import VerifyReport, VerifyRequest
from hopsight.repair.verify_verdict import judge
from hopsight.status.wording import listed

MOST_AT_ONCE = 4  # chosen: they share a quarter of the probers' allowance for follow-up

router = APIRouter(tags=["repair"])


@router.post("/verifications", responses=problems(400, 404, 409, 503))
def verify(node: Node, asked: VerifyRequest, caller: Caller) -> VerifyReport:
    """Is it mended? Has the probers test one part hard, within the caps. Ask by its `id` until it is not `running`.

    If the same test of that part has just begun, and has counted no probe yet, the answer is that one.
    """
    picture, alerts = node.tracker.confirmed_picture()
    asked.by, config = caller.name if caller else asked.by, node.config
    new = plan(asked, node.repairs.wiring(picture.fabric), alerts, config.promise, config.probing, time.time())
    if picture.blind:
        raise HTTPException(
            503 if picture.stale else 409, f"nothing can be verified: {picture.pause or '; '.join(picture.blindness)}"
        )
    while True:
        running, revision = verifications.under_way(node.ledger.etcd)
        for old in running:
            is_same = (old.part, old.seconds, old.under) == (new.part, new.seconds, new.under)
            if is_same and (so_far := verification(node, old.id)).verdict == "running" and not so_far.of:
                return so_far
        if len(running) >= MOST_AT_ONCE:
            raise HTTPException(
                409, f"wait for one of those that are being verified: {listed([old.part for old in running])}"
            )
        if verifications.begin(node.ledger.etcd, new, revision):
            return judge(new, [], class_names(config.probing, picture.fabric))


@router.get("/verifications/{id}", responses=problems(404, 503), dependencies=LOOKUPS.for_route)
def verification(node: Node, id: Annotated[str, Path(pattern="^[0-9a-f]{1,32}$")]) -> VerifyReport:
    """Its counts so far, or its result, which is kept for as long as outcomes are."""
    asked, tables, result = verifications.read(node.ledger.etcd, id)
    if asked:
        return judge(asked, tables, class_names(node.config.probing, node.tracker.fabric))
    if not result:
        raise HTTPException(404, f"there is no verification {id}")
    return codec.decode_model(VerifyReport, result)
