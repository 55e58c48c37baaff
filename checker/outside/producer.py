"""A Kafka producer on librdkafka, kcat's library. kcat does not say which record an answer is for."""

import ctypes
import json
from ctypes import c_char_p, c_int, c_int32, c_int64, c_size_t, c_void_p
from typing import Any, Callable

COPY_THE_VALUE = 2
UNNAMED = (-1, -1)
# The tags of rd_kafka_producev's arguments.
END, TOPIC, PARTITION, VALUE, KEY, TICKET, FLAGS, HEADER = 0, 2, 3, 4, 5, 6, 7, 9


class Message(ctypes.Structure):
    _fields_ = [("err", c_int), ("topic", c_void_p), ("partition", c_int32), ("value", c_void_p),
                ("length", c_size_t), ("key", c_void_p), ("key_length", c_size_t), ("offset", c_int64),
                ("ticket", c_size_t)]


Report = ctypes.CFUNCTYPE(None, c_void_p, ctypes.POINTER(Message), c_void_p)
Statistics = ctypes.CFUNCTYPE(c_int, c_void_p, c_char_p, c_size_t, c_void_p)

# With the default of 5 ms, nearly each record is a round of replication, and those take most of the brokers' time.
GATHERING = {"linger.ms": "30"}


class Producer:
    """Idempotent, with acks=all.

    `answered(ticket, error, partition, offset)` runs in poll and flush. So does `renamed()`, soon after
    the library has taken a new id or epoch. It then sends again all that is unanswered, and no broker can
    tell that from new records.
    """

    def __init__(self, settings: dict[str, str], topic: str, in_flight: int,
                 answered: Callable[[int, int, int, int], None], renamed: Callable[[], None]) -> None:
        library = ctypes.CDLL("librdkafka.so.1")
        self._name = UNNAMED

        def function(name: str, result: Any, *arguments: Any) -> Any:
            return ctypes.CFUNCTYPE(result, *arguments)((f"rd_kafka_{name}", library))

        def report(_client: int, pointer: Any, _opaque: int) -> None:
            message = pointer.contents
            answered(message.ticket, message.err, message.partition, message.offset)

        def statistics(_client: int, text: bytes, _length: int, _opaque: int) -> int:
            state = json.loads(text)["eos"]
            name = (state["producer_id"], state["producer_epoch"])
            if self._name not in (UNNAMED, name):
                renamed()
            self._name = name
            return 0

        config = function("conf_new", c_void_p)()
        problem = ctypes.create_string_buffer(512)
        assign = function("conf_set", c_int, c_void_p, c_char_p, c_char_p, c_char_p, c_size_t)
        own = {"enable.idempotence": "true", "acks": "all", "max.in.flight.requests.per.connection": str(in_flight),
               "socket.timeout.ms": "3000", "log_level": "2", "statistics.interval.ms": "200"}
        for key, value in (settings | own).items():
            if assign(config, key.encode(), value.encode(), problem, len(problem)):
                raise ValueError(problem.value.decode())
        # Kept, or the library would call freed memory.
        self._report, self._statistics = Report(report), Statistics(statistics)
        function("conf_set_stats_cb", None, c_void_p, Statistics)(config, self._statistics)
        function("conf_set_dr_msg_cb", None, c_void_p, Report)(config, self._report)
        create = function("new", c_void_p, c_int, c_void_p, c_char_p, c_size_t)
        self._client = create(0, config, problem, len(problem))
        if not self._client:
            raise ValueError(problem.value.decode())
        open_topic = function("topic_new", c_void_p, c_void_p, c_char_p, c_void_p)
        self._topic = open_topic(self._client, topic.encode(), None)
        self._produce = function("produce", c_int, c_void_p, c_int32, c_int, c_char_p, c_size_t,
                                 c_void_p, c_size_t, c_size_t)
        self._produce_tagged = library.rd_kafka_producev
        self._poll = function("poll", c_int, c_void_p, c_int)
        self._flush = function("flush", c_int, c_void_p, c_int)
        self._fatal_error = function("fatal_error", c_int, c_void_p, c_char_p, c_size_t)

    def send(self, ticket: int, partition: int, value: bytes) -> bool:
        """Returns False if the record was refused at once, as when 100,000 are waiting."""
        result: int = self._produce(self._topic, partition, COPY_THE_VALUE, value, len(value), None, 0, ticket)
        return result == 0

    def send_message(self, ticket: int, partition: int, key: str, value: bytes | None, header: tuple[str, str]) -> bool:
        """Likewise, with a key and a header in ASCII. Without a value it is a tombstone."""
        result: int = self._produce_tagged(
            c_void_p(self._client), TOPIC, c_void_p(self._topic), PARTITION, partition, FLAGS, COPY_THE_VALUE,
            VALUE, value, c_size_t(len(value or b"")), KEY, key.encode(), c_size_t(len(key)),
            HEADER, header[0].encode(), header[1].encode(), c_size_t(len(header[1])), TICKET, c_size_t(ticket), END)
        return result == 0

    def has_given_up(self) -> bool:
        """Before 2.3, librdkafka may end for good when a broker dies with a request that it never stored."""
        return bool(self._fatal_error(self._client, None, 0))

    def poll(self, wait_ms: int) -> None:
        self._poll(self._client, wait_ms)

    def flush(self, wait_ms: int) -> None:
        self._flush(self._client, wait_ms)
