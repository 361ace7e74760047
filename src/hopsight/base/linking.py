"""Spares Numba the machine code of steps that are only linked into other loops. journal/first-run.md has the figures.

Numba makes machine code for each function that it compiles, and again for the copy of it in each caller. Here the first
is put off until something asks for its address. The callers' code is the same.
"""

from typing import Any

import numba
from numba.core import codegen

KNOWN_RELEASE = (0, 68)  # this reaches into Numba, so any other release compiles in its own way

# What a function needs to raise an error, by symbol. It is stored in the machine code of the function's first caller.
_waiting_environments: dict[str, Any] = {}
_set_environment = codegen.JITCPUCodegen.set_env


class LateLibrary(codegen.JITCodeLibrary):
    _has_machine_code = False

    def _optimize_functions(self, module: Any) -> None:
        """Numba also sets up its passes for each function that is only declared."""
        module.data_layout = self._codegen._data_layout
        for function in (function for function in module.functions if not function.is_declaration):
            passes, builder = self._codegen._function_pass_manager()
            passes.run(function, builder)

    def _finalize_final_module(self) -> None:
        self._finalize_dynamic_globals()
        self._finalized = True
        if self._shared_module or self.name == "nrt":  # it comes from the cache, or is Numba's own runtime
            self._make_machine_code()

    def get_pointer_to_function(self, name: str) -> int:
        self._ensure_finalized()
        if not self._has_machine_code and any(function.name == name for function in self.get_defined_functions()):
            self._make_machine_code()
        return super().get_pointer_to_function(name)

    def _make_machine_code(self) -> None:
        super()._finalize_final_module()
        self._has_machine_code = True
        for name in _waiting_environments.keys() & {variable.name for variable in self._final_module.global_variables}:
            _set_environment_later(self._codegen, name, _waiting_environments.pop(name))


def _set_environment_later(generator: Any, name: str, environment: Any) -> None:
    if generator._engine.get_global_value_address(name):
        _set_environment(generator, name, environment)
    else:
        _waiting_environments[name] = environment


def put_off_machine_code() -> None:
    if numba.version_info.short == KNOWN_RELEASE:
        codegen.JITCPUCodegen._library_class = LateLibrary
        codegen.JITCPUCodegen.set_env = _set_environment_later
