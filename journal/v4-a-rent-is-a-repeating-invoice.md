# A rent is its landlord's repeating invoice
