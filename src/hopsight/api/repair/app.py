"""Adds the routes of this folder, and that for SQL, to the API."""

from fastapi import FastAPI, Request, Response
from fastapi.responses import JSONResponse

from hopsight.api import sql_routes
from hopsight.api.repair import drain_routes, routes, verify_routes
from hopsight.repair.patterns import BadQuestion
from hopsight.repair.wiring import NotFound


def with_repair(app: FastAPI) -> FastAPI:
    for module in (routes, drain_routes, verify_routes, sql_routes):
        app.include_router(module.router)
    for refusal in (NotFound, BadQuestion):
        app.add_exception_handler(refusal, _refuse)
    return app


async def _refuse(_: Request, error: Exception) -> Response:
    """Answers 400 or 404. The message may quote the request, and so half a surrogate pair."""
    detail = str(error).encode(errors="replace").decode()
    return JSONResponse({"detail": detail}, 404 if isinstance(error, NotFound) else 400)
