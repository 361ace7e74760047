import subprocess
import sys
import tomllib
from fnmatch import fnmatch
from importlib.metadata import version
from pathlib import Path

from packaging.requirements import Requirement

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())


def test_the_command_gives_the_installed_version():
    printed = subprocess.check_output([sys.executable, "-m", "hopsight", "--version"], text=True)
    assert printed == f"hopsight {version('hopsight')}\n"


def test_each_range_of_the_wheel_admits_the_version_that_is_tested():
    pins = dict(line.split("==") for line in (ROOT / "requirements.txt").read_text().splitlines() if "==" in line)
    ranges = map(Requirement, PROJECT["project"]["dependencies"])
    assert [str(wanted) for wanted in ranges if pins[wanted.name] not in wanted.specifier] == []


def test_the_wheel_gets_every_file_of_the_packages():
    patterns = [
        f"{package.replace('.', '/')}/{pattern}"
        for package, listed in PROJECT["tool"]["setuptools"]["package-data"].items()
        for pattern in listed
    ]
    files = [path.relative_to(ROOT / "src") for path in ROOT.glob("src/*/**/*.*") if path.is_file()]
    data = [path for path in files if path.parts[0].isidentifier() and "__pycache__" not in path.parts]
    assert [path for path in data if path.suffix != ".py" and not any(fnmatch(str(path), p) for p in patterns)] == []
