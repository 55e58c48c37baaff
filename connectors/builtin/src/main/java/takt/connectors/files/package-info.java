/**
 * A folder of CSV and JSON-lines files as a bounded log.
 *
 * <p>A record's offset is its index in its file, without the header and blank lines. A byte order
 * mark and the kind of line end make no difference. A submit is refused if a header lacks a needed
 * column, if none of a file's first 100,000 records can be decoded, or if the list of files takes
 * over 300 kB deflated. A record is rejected if it has over 1 MiB, invalid UTF-8, the wrong number
 * of cells or an unclosed quote, or repeats the header. A file that is cut off inside its last
 * column looks whole.
 *
 * <p>A packed file is checked before any of its records is used: at submit for the first 32 MiB of
 * such files, and later by its worker. A recovery unpacks it from its start.
 */
@NullMarked
package takt.connectors.files;

import org.jspecify.annotations.NullMarked;
