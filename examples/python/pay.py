"""Pays through the mirror's port, with only the standard library.

    commons mirror --account alice --pay-as alice &
    python3 pay.py .commons/port.token 8901 order-17 0-98 1-95 25

Run it again with the same order, after any failure or none: it pays once.
"""

import http.client
import json
import sys
import time
from pathlib import Path
from typing import Any


class Port:
    def __init__(self, token_file: Path, port: int) -> None:
        self.port = port
        self.authorization = {"Authorization": "Bearer " + token_file.read_text().strip()}

    def ask(self, method: str, path: str, headers: dict[str, str], body: str | None = None) -> tuple[int, bytes]:
        """Repeats the request for as long as its outcome is unknown. The key makes that safe."""
        while True:
            # Not urllib, which would hand the token to a proxy that the environment names.
            connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
            try:
                connection.request(method, path, body, self.authorization | headers)
                response = connection.getresponse()
                content = response.read()
                if response.status < 500:
                    return response.status, content
                trouble = content.decode()
            except (OSError, http.client.HTTPException) as failure:
                trouble = str(failure)
            finally:
                connection.close()
            print("Not known yet:", trouble, file=sys.stderr)
            time.sleep(1)

    def perform(self, key: str, operation: dict[str, Any], deadline_seconds: int) -> dict[str, Any]:
        headers = {"Idempotency-Key": key, "Content-Type": "application/json"}
        _, content = self.ask("POST", f"/v1/operations?deadline={deadline_seconds}", headers, json.dumps(operation))
        return json.loads(content)

    def receipt(self, key: str) -> bytes:
        status, content = self.ask("GET", f"/v1/operations/{key}/receipt", {})
        if status != 200:
            raise LookupError(content.decode())
        return content


def main(token_file: str, port_number: str, order: str, payer: str, payee: str, amount: str) -> int:
    port = Port(Path(token_file), int(port_number))
    transfer = {"kind": "transfer", "from": payer, "to": payee, "amount": int(amount), "reference": order}
    answer = port.perform(order, transfer, deadline_seconds=20)
    if answer["status"] != 200:
        print(f"{answer.get('outcome') or answer['error']}: {answer['detail']}")
        return 1
    Path(order + ".receipt").write_bytes(port.receipt(order))
    print(f"done: {order} is paid, at position {answer['position']}")
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
