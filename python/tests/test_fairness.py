"""Which bodies count as the same code. clients/conformance tests the fairness between them."""

from functools import partial

import tessel
from tessel._client import _code_of


def test_a_body_is_known_by_its_own_code_and_not_by_its_wrappers():
    def first(tx, number=0): ...
    def second(tx, number=0): ...

    for wrap in (lambda body: body, tessel.transactional, lambda body: partial(body, number=1)):
        assert _code_of(wrap(first)) == _code_of(first) != _code_of(wrap(second))
