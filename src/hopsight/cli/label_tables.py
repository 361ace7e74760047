"""Labels from an inventory's export, as CSV."""

import csv
import io
import re
import sys
import unicodedata
from collections import defaultdict
from itertools import zip_longest
from pathlib import Path

from hopsight.base.inputs import BadInput, read_text

SEPARATORS = ",;\t"  # no key may hold one, so the first row shows which is used


def checked(name: str, source: str = "") -> str:
    if not _is_label(name):
        form = "a key of letters, digits and _, and a value of up to 100 characters with no comma"
        raise BadInput(f"{source}{name!a}: a label is KEY=VALUE, with {form}")
    return name


def _is_label(name: str) -> bool:
    from hopsight.base.repairs import LABEL_PATTERN

    return bool(re.fullmatch(LABEL_PATTERN, name)) and name.isprintable()


def read_table(file: Path) -> tuple[list[str], dict[str, list[str]]]:
    """The keys, and each label's hosts. `KEY=` has the hosts whose cell is empty."""
    (first, headings), *rows = _rows_of(file)
    keys, labels, spelt = [cell.lower() for cell in headings], defaultdict[str, list[str]](list), dict[str, str]()
    if (hosts_at := next((at for at, key in enumerate(keys) if key in ("host", "name")), None)) is None:
        raise BadInput(f"{file}:{first}: no column is called `host` or `name`; the first row must name them")
    del keys[hosts_at], headings[hosts_at]
    is_key = [not key or ("=" not in key and _is_label(f"{key}=value")) for key in keys]
    for line, values in rows:
        if not hosts_at < len(values) <= len(keys) + 1 or not (host := values.pop(hosts_at)):
            raise BadInput(f"{file}:{line}: expected a host and at most {len(keys)} more columns")
        if not host.isprintable():
            raise BadInput(f"{file}:{line}: {host!a}: is not a host's name")
        for key, value, is_read in zip_longest(keys, values, is_key, fillvalue=""):
            if not (is_read and (key or value)):
                continue
            name = unicodedata.normalize("NFC", f"{key}={value}")
            if value and (other := spelt.setdefault(_outline(name), name)) != name:
                raise BadInput(f"{file}:{line}: {name} is spelt {other} further up. Use one spelling")
            labels[checked(name, f"{file}:{line}: ") if value else name].append(host)
    for heading in (heading for heading, is_read in zip(headings, is_key, strict=True) if not is_read):
        print(f"{file}: passed over the column {heading!a}: a key has only letters, digits and _", file=sys.stderr)
    return [key for key, is_read in zip(keys, is_key, strict=True) if key and is_read], labels


def _outline(name: str) -> str:
    """What two spellings of one label have in common."""
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split()).rstrip(".")


def _rows_of(file: Path) -> list[tuple[int, list[str]]]:
    """The table's rows, each with its line number. Excel may write `sep=;` above them."""
    text = re.sub(r'\A"?sep=.?"?[,;\t]*$', "", read_text(file), flags=re.MULTILINE)
    separator = max(SEPARATORS, key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=separator, skipinitialspace=True)
    try:
        rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader if "".join(row).strip()]
    except csv.Error as error:
        raise BadInput(f"{file}:{reader.line_num}: {error}") from error
    if len(rows) < 2 or all(len(row) < 2 for _, row in rows):
        raise BadInput(f"{file}: expected a first row such as `host,team,job`, and then a row for each host")
    if text.count('"') % 2 and any("\n" in cell for cell in rows[-1][1]):
        raise BadInput(f"{file}:{rows[-2][0] + 1}: a quotation mark is never closed, which hides the rows below it")
    return rows
