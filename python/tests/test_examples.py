"""The examples, as the processes that they are, and the Python in the manual."""

import os
import re
import subprocess
import sys

import pytest
from conftest import BUILD, ROOT, eventually


def run(*arguments, **settings):
    environment = os.environ | settings
    return subprocess.check_output([sys.executable, *arguments], env=environment, text=True)


def python_in(page):
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    assert blocks
    return "\n".join(blocks)


@pytest.mark.parametrize(
    ("example", "verdicts"),
    [
        ("warehouse", ["Rust pickers did", "Python pickers did", "done once"]),
        ("philosophers", ["Kant has had 20 meals", "no fork was ever in two hands"]),
        ("grid", ["picked up once"]),
    ],
)
def test_an_example_passes_its_own_checks(cluster, example, verdicts):
    output = run(ROOT / f"examples/{example}.py", PICKER=str(BUILD / "picker"))
    assert [verdict for verdict in verdicts if verdict not in output] == []


def test_the_chat_room_clears_up_after_a_member_who_is_killed(lone):
    def enter(name):
        command, pipe = [sys.executable, ROOT / "examples/chat.py", name], subprocess.PIPE
        environment = os.environ | {"TESSEL_ADDRESS": lone.address}
        member = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=environment)
        assert f"* {name} is here\n" in member.stdout
        return member

    def live():
        return lone.ask("status")["live_variables"]

    before = live()
    with enter("ada") as ada, enter("bob") as bob:
        print("hello", file=bob.stdin, flush=True)
        assert "<bob> hello\n" in ada.stdout
        bob.kill()
        bob.wait()
        print(*range(20), sep="\n", file=ada.stdin, flush=True)
        assert "* bob has gone silent\n" in ada.stdout
        # The room, its map, its channel's three variables, and Ada's reader and pulse.
        eventually(lambda: live() == before + 7)
        ada.communicate()
    assert ada.returncode == 0


def test_the_guide_runs_and_runs_again(cluster):
    for _ in range(2):
        assert "nothing was moved" in run("-c", python_in("docs/guide.md"))


@pytest.mark.parametrize("page", ["kinds", "feed", "values", "python"])
def test_a_reference_page_runs_and_runs_again(cluster, page):
    for _ in range(2):
        run("-c", "import tessel\nt = tessel.connect()\n" + python_in(f"docs/{page}.md"))


def test_the_guides_own_tests_pass_with_no_cluster(tmp_path):
    blocks = python_in("docs/guide.md")
    move = re.search(r"^def move.*?\n\n", blocks, re.DOTALL | re.MULTILINE)[0]
    tests = re.search(r"^import pytest.*?shelf.read\) == 0\n", blocks, re.DOTALL | re.MULTILINE)[0]
    (tmp_path / "test_shop.py").write_text(f"import tessel\n{move}{tests}")
    assert "2 passed" in run("-m", "pytest", tmp_path, TESSEL_ADDRESS="")


def test_the_readmes_first_program_runs(cluster):
    program = python_in("README.md").replace("127.0.0.1:7400", cluster.address)
    assert run("-c", program) == "3 in the cart\n"


def test_the_readme_example_in_python_claims_a_job_and_moves_its_stock(t, cluster):
    source, target, routine = t.counter(10), t.counter(), t.work_queue(3)
    t.register("dock-7/rush", t.work_queue(3))
    t.register("dock-7/routine", routine)
    t.atomically(routine.put, {"from": source, "to": target, "count": 3})
    run(ROOT / "examples/dock.py", TESSEL_ADDRESS=cluster.address)
    assert t.atomically(lambda tx: tx.read_many([source, target])) == [7, 3]
