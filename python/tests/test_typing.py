"""Both type checkers infer what the installed package's operations return."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    "checker", [("mypy", "--strict"), ("pyright", "--pythonpath", sys.executable)]
)
def test_a_type_checker_infers_what_operations_return(checker, tmp_path):
    shutil.copy(Path(__file__).with_name("typed_program.py"), tmp_path)
    command = [sys.executable, "-m", *checker, "typed_program.py"]
    done = subprocess.run(command, cwd=tmp_path, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
