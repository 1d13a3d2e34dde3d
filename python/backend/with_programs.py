"""The package's build backend. It is Maturin's, and adds `tessel` and `tessel-lab` to the wheel.

The programs are built from these sources. If $TESSEL_PROGRAMS names a folder they are taken
from there instead, and if it is empty they are left out.
"""

import base64
import hashlib
import json
import os
import subprocess
import zipfile
from pathlib import Path
from typing import Any

import maturin
from maturin import *  # noqa: F403

PROGRAMS = ("tessel", "tessel-lab")


def build_wheel(wheel_directory: str, *args: Any, **options: Any) -> str:
    name: str = maturin.build_wheel(wheel_directory, *args, **options)
    folder = os.environ.get("TESSEL_PROGRAMS")
    if folder != "":
        add_programs(Path(wheel_directory, name), Path(folder) if folder else build_programs())
    return name


def build_programs() -> Path:
    """Returns the folder that has them."""
    command = ["cargo", "build", "--locked", "--release"]
    command += ["--package", "tessel-cli", "--package", "tessel-lab"]
    lean = {"CARGO_PROFILE_RELEASE_DEBUG": "0", "CARGO_PROFILE_RELEASE_STRIP": "true"}
    subprocess.check_call(command, env=lean | os.environ)
    metadata = subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"])
    return Path(json.loads(metadata)["target_directory"], "release")


def add_programs(wheel: Path, folder: Path) -> None:
    """pip copies a wheel's `scripts` to the environment's `bin`, so no interpreter runs them."""
    with zipfile.ZipFile(wheel) as old:
        files = {it.filename: (it, old.read(it)) for it in old.infolist()}
    [name] = [it for it in files if it.endswith(".dist-info/RECORD")]
    record, listed = files.pop(name)
    for program in PROGRAMS:
        entry = zipfile.ZipInfo(name.replace(".dist-info/RECORD", f".data/scripts/{program}"))
        entry.external_attr, entry.compress_type = 0o100755 << 16, zipfile.ZIP_DEFLATED
        data = (folder / program).read_bytes()
        digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()
        listed += f"{entry.filename},sha256={digest},{len(data)}\n".encode()
        files[entry.filename] = entry, data
    with zipfile.ZipFile(wheel, "w") as new:
        for entry, data in [*files.values(), (record, listed)]:
            new.writestr(entry, data)
