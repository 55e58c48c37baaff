/** Where Parquet files are kept: a folder, or a prefix in a bucket. */
package takt.parquet.place;
