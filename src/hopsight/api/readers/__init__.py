"""What keeps readers, however many or slow, from delaying an alert, an acknowledgement or a notification."""
