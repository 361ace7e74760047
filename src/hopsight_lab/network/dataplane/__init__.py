"""What happens to each packet, as compiled loops over the arrays in `tables`. No sockets and no clocks."""
