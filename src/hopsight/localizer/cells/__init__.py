"""A large fabric is divided into cells: who holds each, what it sees, and what it tells the others."""
