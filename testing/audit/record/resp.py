"""A minimal RESP2 client. An error reply is `{"error": text}`, so that every reply is plain JSON."""

import socket

TIMEOUT = 8


class Connection:
    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def send(self, commands):
        """Sends the commands as one pipeline, and returns their replies."""
        lines = []
        for command in commands:
            lines.append(f"*{len(command)}\r\n")
            lines += [f"${len(str(word))}\r\n{word}\r\n" for word in command]
        self.socket.sendall("".join(lines).encode("latin-1"))
        return [self.read_reply() for _ in commands]

    def read_reply(self):
        line = self.input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection ended")
        kind, rest = line[:1], line[1:-2].decode("latin-1")
        if kind == b"+":
            return rest
        if kind == b"-":
            return {"error": rest}
        number = int(rest)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"*":
            return [self.read_reply() for _ in range(number)]
        data = self.input.read(number + 2)
        if len(data) < number + 2:
            raise ConnectionError("the connection ended")
        return data[:-2].decode("latin-1")

    def close(self):
        self.input.close()
        self.socket.close()
