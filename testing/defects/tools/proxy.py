"""A proxy between a tool and the standalone server, through which a script can act at an exact step of the tool."""

from harness import *


def start_proxy(port, on_commands, on_replies=lambda data: data):
    """Each function returns the bytes to pass on. `on_commands` also gets the server's socket, and runs for one connection at a time.
    If it returns None, that connection stalls for good, and the script may use the socket."""
    listener, one_at_a_time = socket.create_server(("127.0.0.1", port)), threading.Lock()
    connect, server_address = socket.create_connection, ("127.0.0.1", PORT)

    def pass_on(source, destination, is_tool):
        try:
            while data := source.recv(1 << 16):
                with one_at_a_time:
                    data = on_commands(data, destination) if is_tool else on_replies(data)
                if data is None:
                    return
                destination.sendall(data)
        except OSError:
            pass

    def accept():
        while True:
            tool, server = listener.accept()[0], connect(server_address)
            for ends in (tool, server, True), (server, tool, False):
                threading.Thread(target=pass_on, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
