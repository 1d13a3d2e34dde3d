"""Finds references in Markdown files that lead nowhere: links, source files and functions."""

import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

FENCE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`[^`]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
SOURCE = re.compile(r"`([\w/-]+\.rs)`")
#: A method, followed by the file that has it unless that has been named already.
METHOD = re.compile(r"`([A-Z]\w+)::([a-z_]+)`(?:\s+\(`([\w/-]+\.rs)`\))?")


def prose(page: Path) -> str:
    return FENCE.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives to a page's headings."""
    found: set[str] = set()
    for heading in HEADING.findall(prose(page)):
        anchor = first = re.sub(r"[^\w\- ]", "", LINK.sub("", heading).lower()).replace(" ", "-")
        repeats = 0
        while anchor in found:
            repeats += 1
            anchor = f"{first}-{repeats}"
        found.add(anchor)
    return found


def broken_links(page: Path) -> Iterator[str]:
    """The relative links whose file or heading does not exist."""
    for link in LINK.findall(CODE.sub("", prose(page))):
        if re.match(r"[a-z]+:", link):
            continue
        path, _, anchor = unquote(link).partition("#")
        target = page.parent / path if path else page
        if target.is_dir() and anchor:
            target /= "README.md"
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def missing_code(page: Path, crates: Path) -> Iterator[str]:
    """The source files and methods that a tour of `crates` names, and that do not exist."""
    text, sources = prose(page), {}
    for path in SOURCE.findall(text):
        file = crates / path if path.startswith("tessel") else crates / "protocols" / path
        if file.is_file():
            sources[path] = file.read_text()
        else:
            yield path
    for owner, name, path in METHOD.findall(text):
        candidates = [sources.get(path, "")] if path else sources.values()
        patterns = rf"\b(impl|trait) {owner}\b", rf"\bfn {name}\b"
        if not any(all(re.search(it, code) for it in patterns) for code in candidates):
            yield f"{owner}::{name}"
