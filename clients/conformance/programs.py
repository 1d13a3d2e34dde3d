"""How to start each language's programs, which scripts/test-clients builds."""

import os
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
#: Where cargo put the Rust programs.
BUILD = Path(os.environ.get("TESSEL_BUILD", ROOT / "target/debug"))
#: Where scripts/package-clients put the packages.
PACKAGES = BUILD.parent / "clients"
JAVA_HOME = Path(os.environ.get("JAVA_HOME", "/usr"))
JAVA = [JAVA_HOME / "bin/java", "--enable-native-access=ALL-UNNAMED"]

LANGUAGES = ["rust", "python", "go", "java", "typescript"]


def command(language, program):
    """The command that runs `driver`, `picker` or `transfers` in a language."""
    java = ROOT / "clients/java/target"
    classes = f"{java}/test-classes:{PACKAGES}/java/*:{java}/dependency/*"
    words = {
        "rust": [BUILD / program.replace("driver", "conformance-driver")],
        "python": [sys.executable, Path(__file__).with_name(f"{program}.py")],
        "go": [PACKAGES / "go-programs" / program],
        "java": [*JAVA, "-cp", classes, f"tessel.programs.{program.title()}"],
        "typescript": [
            "node",
            "--expose-gc",
            ROOT / f"clients/typescript/dist/programs/{program}.js",
        ],
    }
    return list(map(str, words[language]))
