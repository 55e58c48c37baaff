/**
 * Parquet files as a source. Each row becomes an Avro record, so that names, numbers and times are
 * matched with the job's by the rules that topics have.
 */
package takt.parquet.read;
