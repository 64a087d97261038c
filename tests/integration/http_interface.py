"""A client of a controller's HTTP listener."""

import http.client
import json
import ssl
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from harness.local_cluster import LocalCluster
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    text: str

    def parse_json(self) -> Any:
        return json.loads(self.text)


class HttpInterface:
    def __init__(
        self,
        cluster: LocalCluster,
        controller: str = "controller-0",
        context: ssl.SSLContext | None = None,
    ) -> None:
        self.url = cluster.get_process(controller)["url"]
        self.host, self.port = urlsplit(self.url).hostname, urlsplit(self.url).port
        self._context = context

    def send_request(
        self, method: str, path: str, body: Any = None, headers: dict[str, str] | None = None
    ) -> Response:
        """A list or dictionary in `body` is sent as JSON."""
        if self._context:
            connection = http.client.HTTPSConnection(
                self.host, self.port, timeout=COMMAND_TIMEOUT, context=self._context
            )
        else:
            connection = http.client.HTTPConnection(self.host, self.port, timeout=COMMAND_TIMEOUT)
        try:
            content = json.dumps(body) if isinstance(body, list | dict) else body
            connection.request(method, path, content, headers or {})
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read().decode())
        finally:
            connection.close()

    def get_text(self, path: str) -> str:
        response = self.send_request("GET", path)
        assert response.status == 200, response.text
        return response.text

    def wait_for_overview(self, disk_count: int) -> Any:
        """A cached answer can be older than the registration of the disks."""

        def get_complete_overview() -> Any:
            overview = json.loads(self.get_text("/api/v1/overview"))
            return overview if len(overview["disks"]) == disk_count else None

        return wait_until(get_complete_overview, f"an overview with {disk_count=}")

    def get_metrics(self) -> dict[str, float]:
        """Returns the value of each series, by its name with labels."""
        lines = [line for line in self.get_text("/metrics").splitlines() if line[0] != "#"]
        return {series: float(value) for series, value in (line.rsplit(" ", 1) for line in lines)}
