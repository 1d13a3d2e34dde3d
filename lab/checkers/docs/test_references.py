"""The documents lead where they say. The journal is left out, since it describes older code."""

import os
from pathlib import Path

from references import broken_links, missing_code

ROOT = Path(__file__).resolve().parents[3]
LEFT_OUT = {"journal", "target", "node_modules"}


def pages():
    for folder, folders, files in os.walk(ROOT):
        folders[:] = [it for it in folders if it not in LEFT_OUT and not it.startswith(".")]
        yield from (Path(folder, it) for it in files if it.endswith(".md"))


def test_every_link_leads_to_a_file_and_a_heading():
    broken = {str(page.relative_to(ROOT)): list(broken_links(page)) for page in pages()}
    assert "docs/guide.md" in broken
    assert {page: links for page, links in broken.items() if links} == {}


def test_the_architecture_names_only_files_and_methods_that_exist():
    assert list(missing_code(ROOT / "docs/architecture.md", ROOT / "crates")) == []


def test_a_link_to_a_missing_file_or_heading_is_found(tmp_path):
    (tmp_path / "other.md").write_text("# A `node`'s disk\n## Twice\n## Twice\n```sh\n# No\n```\n")
    page = tmp_path / "page.md"
    page.write_text(
        "# Here\n[a](#here) [b](other.md#a-nodes-disk) [c](other.md#twice-1) [d](https://a.test)\n"
        "`f[0](x)` [e](gone.md) [f](other.md#no) [over\ntwo lines](#there)\n"
    )
    assert list(broken_links(page)) == ["gone.md", "other.md#no", "#there"]


def test_a_missing_source_file_or_method_is_found(tmp_path):
    (tmp_path / "protocols/host").mkdir(parents=True)
    (tmp_path / "protocols/host/a.rs").write_text("impl Leader { fn commit() {} }")
    (tmp_path / "protocols/host/b.rs").write_text("")
    page = tmp_path / "page.md"
    page.write_text(
        "`Leader::commit`\n(`host/a.rs`), `Leader::commit`, `host/gone.rs`, `Leader::vote`,\n"
        "`Gateway::commit` (`host/a.rs`) and `Leader::commit` (`host/b.rs`)"
    )
    missing = ["host/gone.rs", "Leader::vote", "Gateway::commit", "Leader::commit"]
    assert list(missing_code(page, tmp_path)) == missing
