"""The Python picker of examples/warehouse.py, as a program of its own."""

import runpy

from programs import ROOT

runpy.run_path(str(ROOT / "examples/warehouse.py"))["picker"]()
