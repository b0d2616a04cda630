//! What Veilpay's parties say to each other.
