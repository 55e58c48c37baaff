# Decoding records

Any user's record class must be decodable from binary, CSV and JSON, and a bad record must spoil only
itself. Figures are for the nine-field transaction, on a shared machine whose timings varied twofold.

## Binary: a constant method handle

Field reads and the constructor are composed into one method handle. The compiler inlines a handle
only if it is a constant, so each record class gets a hidden copy of one small class that holds its
handle in a static final field. That takes 2 ns on Java 25 and 3 to 5 ns on 17. Generating bytecode was
not tried: it would need the same handle to reach a private record's constructor.

## CSV: our boundaries, a library's fields

A source must hand over a record's own bytes and a byte position, and must carry on after invalid
UTF-8. CSV libraries read characters and stop at the first error. So the file source finds record
ends itself, and FastCSV splits each record. Its source formats an error message each time a parser
is built, so one parser is fed all records, and is replaced only after a syntax error. That takes 370
to 780 ns a record.

By RFC 4180, a stray opening quote takes every line up to the next quote into one record, and good
records would vanish into a single reject. A quoted field therefore spans lines only if it closes
properly within 1 MiB.

## JSON

Jackson's streaming parser reads each record. Matching each key against the expected next one
(6f94a89) took the best of twelve passes from 519 to 502 ns on Java 17 and from 966 to 800 ns on 25,
which is inside the noise. No other library was measured.

## Plain records skip the parsers

Both parsers cost more than the fraud job itself, mostly to turn bytes into characters and to start on a record. Most
records need none of that: flat, in ASCII, with numbers as JSON writes them. `PlainText` reads those from their bytes, and
gives any other record to the parser, so every complaint is still the parser's. A seeded test holds the two to the same
values and messages on damaged records. With record ends also found eight bytes at a time (a81f2e4), the fraud job went
from 8.6 to 10.0 million records a second over CSV, and from 5.2 to 8.8 over JSON. Those are single runs, not made in turn.
The short way for JSON has since been [rewritten](json-path.md), and takes nested values too.

## Strict numbers

`12.0` and `"12"` are rejects for an integer field. Tools that write them have often passed the value
through a double, which silently changes a 63-bit card number. A reject with a reason can be noticed.
The exception is a field that the job calls optional: the fraud job must score a record whatever its
label holds.
