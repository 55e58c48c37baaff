/** Parquet files as a sink. {@link takt.parquet.write.Ledger} says why each row shows once. */
package takt.parquet.write;
