"""Busy HTTP connections reach their lifetime of five minutes, on a clock that runs 30 times as fast. The server closes each one between two requests,
and no response has said `Connection: close`. A request that is sent at that moment gets no answer, and if it is a write, its outcome is unknown.
"""

from fast_time import *

time_ = FastTime(30)
assert serve(env=time_.env).ok
endings = []


def use_a_connection():
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=10)
    for _ in range(2000):
        try:
            connection.request("GET", "/v1/objects/1")
            response = connection.getresponse()
            response.read()
        except (OSError, http.client.HTTPException):
            return endings.append("unannounced")
        if response.will_close:
            return endings.append("announced")
        time.sleep(0.01)
    endings.append("kept")


threads = [threading.Thread(target=use_a_connection) for _ in range(10)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
assert time_.elapsed() > 290, f"the connections ended after {time_.elapsed():.0f} s"
verdict("unannounced" in endings, f"{endings.count('unannounced')} of {len(endings)} busy connections were closed with no notice, and a request got no answer")
