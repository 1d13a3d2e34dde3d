"""Real clusters, started in the same way as for the Python package's tests."""

import runpy

from programs import ROOT

_shared = runpy.run_path(str(ROOT / "python/tests/conftest.py"))
PATIENCE, cluster_of, eventually = _shared["PATIENCE"], _shared["cluster_of"], _shared["eventually"]
Cluster = _shared["Cluster"]
