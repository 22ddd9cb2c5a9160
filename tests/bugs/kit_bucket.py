"""A bucket in memory on the loopback, with enough of S3 for a small backup."""

import http.server
import re
import threading
import urllib.parse
from collections.abc import Callable
from typing import Any
from xml.sax.saxutils import escape

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
ENDPOINT = "http://127.0.0.1:9000"
objects = {}


def serve(refuses: Callable[[Any], str | None] = lambda headers: None) -> Any:
    """`refuses` may return the message with which a PUT is turned down."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        log_message = lambda *_: None

        def answer(self) -> tuple[int, bytes]:
            body, url = (
                self.rfile.read(int(self.headers.get("Content-Length", 0))),
                urllib.parse.urlsplit(self.path),
            )
            name, query = (
                urllib.parse.unquote(url.path).removeprefix("/bucket/"),
                dict(urllib.parse.parse_qsl(url.query, True)),
            )
            if "list-type" in query:
                rows = (
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(value)}</Size><LastModified>2027-01-04T00:00:00Z</LastModified></Contents>"
                    for key, value in sorted(objects.items())
                    if key.startswith(query.get("prefix", ""))
                )
                return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
            if "delete" in query:
                gone = [
                    key
                    for key in re.findall("<Key>(.*?)</Key>", body.decode())
                    if objects.pop(key, None) or True
                ]
                return (
                    200,
                    f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in gone)}</DeleteResult>".encode(),
                )
            if self.command == "PUT":
                if message := refuses(self.headers):
                    return (
                        400,
                        f"<Error><Code>InvalidRequest</Code><Message>{message}</Message></Error>".encode(),
                    )
                objects[name] = body
                return 200, b""
            return (
                (200, objects[name]) if name in objects else (404, b"<Error><Code>NoSuchKey</Code></Error>")
            )

        def do_GET(self) -> None:
            status, reply = self.answer()
            self.send_response(status)
            for header in [
                ("Content-Length", str(len(reply))),
                ("ETag", '"1"'),
                ("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT"),
            ]:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else reply)

        do_PUT = do_POST = do_HEAD = do_GET  # noqa: N815

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Handler).serve_forever, daemon=True
    ).start()
