"""Old outcomes as Parquet files, in a folder or an S3-compatible store."""
