"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")

DEFAULT_TIMEOUT = 90.0


def wait_until(
    condition: Callable[[], Value | None],
    description: str = "condition",
    timeout: float = DEFAULT_TIMEOUT,
    interval: float = 0.1,
) -> Value:
    """Returns the first true result of `condition`; fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = condition()
        if result:
            return result
        if time.monotonic() >= deadline:
            raise AssertionError(f"timeout={timeout}s expired while waiting for: {description}")
        time.sleep(interval)
