"""Pays through the mirror's port, with only the standard library.

    commons mirror --account alice --pay-as alice &
    python3 pay.py .commons/port.token 8901 order-17 0-98 1-95 25

Run it again with the same order, after any failure or none: it never pays twice.
"""

import argparse
import http.client
import json
import re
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


def order_name(written: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._:-]{0,63}", written):
        raise argparse.ArgumentTypeError("use at most 64 of A-Z, a-z, 0-9 and . _ : -")
    return written


def smallest_parts(written: str) -> int:
    if not re.fullmatch(r"[0-9]+", written):
        raise argparse.ArgumentTypeError("use digits only, in the unit's smallest part: 1801.50 is 180150")
    return int(written)


def main() -> int:
    parser = argparse.ArgumentParser(description="Pays an order at most once.")
    parser.add_argument("token_file", type=Path)
    parser.add_argument("port", type=int)
    parser.add_argument("order", type=order_name)
    parser.add_argument("payer")
    parser.add_argument("payee")
    parser.add_argument("amount", type=smallest_parts)
    given = parser.parse_args()

    port, order = Port(given.token_file, given.port), given.order
    transfer = {"kind": "transfer", "from": given.payer, "to": given.payee, "amount": given.amount, "reference": order}
    answer = port.perform(order, transfer, deadline_seconds=20)
    if answer["status"] != 200:
        print(f"{answer.get('outcome') or answer['error']}: {answer['detail']}")
        return 1
    Path(order + ".receipt").write_bytes(port.receipt(order))
    print(f"done: {order} is paid, at position {answer['position']}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
