"""A small S3 server on the loopback, in memory. It answers as rclone's does, and `fault` can spoil the way
to it.
"""

import http.server
import os
import re
import threading
import urllib.parse
from collections.abc import Callable
from typing import Any

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
objects: dict[str, bytes] = {}
uploads: dict[str, dict[int, bytes]] = {}
is_listed: Callable[[str], object] = lambda name: True


def answer(method: str, name: str, query: dict[str, str], body: bytes) -> tuple[int, bytes]:
    if "list-type" in query:
        rows = [
            f"<Contents><Key>{key}</Key><Size>{len(value)}</Size><LastModified>2027-01-04T00:00:00Z</LastModified></Contents>"
            for key, value in sorted(objects.items())
            if key.startswith(query.get("prefix", "")) and is_listed(key)
        ]
        return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
    if "delete" in query:
        names = re.findall("<Key>(.*?)</Key>", body.decode())
        [objects.pop(name, None) for name in names]
        return (
            200,
            f"<DeleteResult>{''.join(f'<Deleted><Key>{name}</Key></Deleted>' for name in names)}</DeleteResult>".encode(),
        )
    if "uploads" in query:
        uploads[upload := os.urandom(8).hex()] = {}
        return (
            200,
            f"<InitiateMultipartUploadResult><UploadId>{upload}</UploadId></InitiateMultipartUploadResult>".encode(),
        )
    if "uploadId" in query:
        if query["uploadId"] not in uploads:
            return 404, b"<Error><Code>NoSuchUpload</Code></Error>"
        if method == "PUT":
            uploads[query["uploadId"]][int(query["partNumber"])] = body
            return 200, b""
        chunks = uploads.pop(query["uploadId"])
        if method == "POST":
            objects[name] = b"".join(chunks[number] for number in sorted(chunks))
        return 200, b'<CompleteMultipartUploadResult><ETag>"1"</ETag></CompleteMultipartUploadResult>'
    if method == "PUT":
        objects[name] = body
        return 200, b""
    if method == "DELETE":
        objects.pop(name, None)
        return 204, b""
    return (200, objects[name]) if name in objects else (404, b"<Error><Code>NoSuchKey</Code></Error>")


def serve(port: int, fault: Callable[[str, str], object] = lambda method, path: None) -> str:
    """Returns the endpoint. `fault` may wait, and may return "lose the reply" or "break the reply"."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_: Any) -> None:
            pass

        def handle_one(self) -> None:
            body, url = (
                self.rfile.read(int(self.headers.get("Content-Length", 0))),
                urllib.parse.urlsplit(self.path),
            )
            how = fault(self.command, self.path)
            query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
            status, reply = answer(self.command, url.path.removeprefix("/bucket/"), query, body)
            if how != "lose the reply":
                self.send_response(status)
                for header in [
                    ("Content-Length", str(len(reply))),
                    ("ETag", '"1"'),
                    ("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT"),
                ]:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(
                    b"" if self.command == "HEAD" else reply[: len(reply) // 2] if how else reply
                )
            self.close_connection = bool(how)

        do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = handle_one  # noqa: N815

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *_: None  # type: ignore[method-assign]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"
